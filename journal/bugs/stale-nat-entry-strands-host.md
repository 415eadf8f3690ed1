# A host that restarted behind a translated port was not reached again

**Found by** an earlier test.

**How it showed.** It came back at a new inner address behind the same published port, and its coflow failed.

**Cause.** The translator keeps an entry for as long as datagrams match it, and its peers' repeats came from the same 24 ports for ever.

**Fix.** A host replaces its 23 unlisted ports when a peer repeats its `Hello` for a second, or grants credit and gets no data for as long. Each new socket takes the old one's descriptor, so no thread needs a lock. Either sign alone misses a case: messages may find a port that was never used, and no credit comes without a handshake.

**Cost.** What was learnt of other peers' dead stripes must be learnt again, and tracked connections of the old ports stay until they time out. So it is done at most once in 20 s.

**Test.** The script `stale_nat_entry_strands_host.py`, `renewed_sockets_send_from_new_ports_and_are_not_renewed_again_at_once` and `a_hello_that_keeps_coming_shows_that_its_answers_are_lost`.
