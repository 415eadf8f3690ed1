# A queue to one receiver holds up the whole uplink

**Found by** tests modelled on field reports.

**How it showed.** With `tc` limiting one peer to 5 Mbit/s, a stage to another takes 4 to 5 s in place of 0.8.

**Cause.** The kernel counts unsent bytes by socket, and every peer's bursts take every socket. The sum is taken for one queue before the link, and holds all peers.

On a busy machine it took 28 and 50 s.

**Fix.** One queue keeps answers in order. So while the machine is backed up, the sender pings the receivers of its bursts (`paths/uplink.rs`). One whose pong is passed has a queue apart, and what it was sent since its last answered ping
is allowed on top of the limit. Its receiver's window bounds that, as it does a queue in a switch. The stage now takes 1.0 s, against 0.9 alone.

**What failed.**

- On paper, reading a socket's count after a send: a real device frees a burst later, and a token bucket lets one leave at once.
- On paper, ending the hold while a ping is unanswered: loss would end it on a link that is really slow, and the longer queue would lose more.
- Repeating a ping after a second: behind a longer queue its pong was taken for the next one's, and the hold came back for 1 to 2 s.
- Pinging others only while held: nothing then passed the slow receiver, so it was forgotten after 2 s.

**Cost.** A few pings while the uplink is backed up. On a slow uplink, bytes to a receiver that answers late for other reasons wait in the machine, in no order.

**What is left.** A queue for one receiver that lets small packets pass, such as `fq_codel` under a class, shows nothing, and left the other stage 52% in simulated time. `nor_does_a_queue_that_lets_messages_pass` is expected to fail. The test machine's kernel had no such queue to try. If a ping and its copies are lost, the next follows after 8 s.

So is `nor_does_a_short_queue_that_several_receivers_share`, which came up while measuring [a change to this rule](slow-link-is-named-late.md), and fails without that change too. Three receivers of an earlier coflow share one queue at a tenth of the link,
and a later stage gets under 1% in 6 s of simulated time. It was not traced, or tried on real daemons. Probably the queue is too short for a ping to be passed, so the uplink counts as slow, and goes to the first coflow.

**Test.** The script `one_queued_path_holds_whole_uplink.py`, and `a_queue_in_the_machine_to_some_receivers_holds_up_no_other` and `a_queue_in_the_machine_to_all_receivers_stays_short` in `transport/tests/starving.rs`.
