# A lease lapsed while `tagflow read` waited for its consumer

**Found by** the tester of the clients.

**How it showed.** In `tagflow read ID 0-99 | consumer` under a lease of 3 s, the consumer stalled for 8 s. It got 200,000 of 20,000,000 bytes.

**Cause.** The command makes several calls. While it was blocked on its output it had all of one call's bytes, and had not made the next.

**Fix.** The command holds the lease from a thread of its own, with the new call `POST /v1/coflows/{id}/hold`, which counts as a read for as long as it lasts.

Polling the status would not do. The command does not know the lease, which may be 100 ms, a wait on a complete coflow returns at once, and an operator's status renews nothing. One call for all the flows would still leave gaps between batches and between hosts.

**Cost.** A command that runs for over 20 ms has a second connection. A daemon of 0.3.0 refuses the call, and the command goes on as before.

**Tests.** The script `lease_lapses_under_stalled_read_command.py`, and `the_read_command_holds_the_lease_while_its_output_blocks`.
