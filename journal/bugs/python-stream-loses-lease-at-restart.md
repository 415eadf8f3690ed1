# A restart had a leased coflow deleted under Python's `stream` and `read_many`

**Found by** tests of the clients. 0.3.0 has it too.

**How it showed.** With a lease of 2 s, a consumer took 8 s over its first piece, and the daemon restarted meanwhile. Both reads ended half-way with `released`.

**Cause.** Only the open connection held the lease, and a suspended generator does not see it break. After a break, `read_many` also yielded a flow with no connection open.

**Fix.** From the first piece until the last is handed over, a thread renews the lease every 40 ms by a read past the end of a flow, as `tagflow read` does (`_lease.py`).
Reads of one coflow share a thread, or a merge of hundreds of streams would spend all its time renewing.

**Rejected.** Renewing only once the socket has hung up. Over TCP the hang-up waits behind the unread bytes.

**What failed.** A thread that ended with its reader made a `read_many` of two small flows take 1.7 to 2.1 times as long. It now stays for one pause, and the next read takes it over.

**Cost.** A suspended read takes about 2% of a core. A process makes at most 200 such calls a second, so with over 8 coflows each is renewed less often: every 5 s with 1,000.
That matters only while a connection is broken. An unfinished generator holds the lease until it is closed or dropped.

On a busy machine, in two runs each, 300 reads of two flows took 353 and 377 ms against 394 and 310. One of 20,000 flows of 1 kB took 258 and 224 ms against 120 and 192,
though with the first version of the fix it took 150 and 113 against 120 and 131.

**Tests.** The script `python_stream_loses_lease_at_restart.py`, and `test_suspended_reads_share_one_thread_which_ends_with_them`.
