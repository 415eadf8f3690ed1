# A lease lapsed while `tagflow read` waited for its consumer

**Found by** tests of the clients.

**How it showed.** In `tagflow read ID 0-99 | consumer` under a lease of 3 s, the consumer stalled for 8 s. It got 200,000 of 20,000,000 bytes.

**Cause.** The command makes several calls. While it was blocked on its output it had all of one call's bytes, and had not made the next.

**Fix.** While the command is busy with its output, a thread of its own reads past the end of the current flow every 40 ms. That finds the flow, which renews the lease, and gives no bytes. It needs nothing new of the daemon.

Polling the status would cost a round of the keepers each time, as the command does not know the lease, which may be 100 ms. An operator's status also renews nothing. One call for all the flows would still leave gaps between batches and between hosts.

**What failed.** The first fix added a call, `hold`, that lasted as long as the command. A test of the client fixes broke it in three ways, and it is gone: [it denied coflows](hold-denies-coflow-that-host-has.md), [it failed at an emptied host](blocked-read-command-loses-lease-at-emptied-host.md), and [it took a connection for each command](read-command-takes-two-connections.md).

**Cost.** A command whose output blocks has a second connection, and makes 25 small calls a second at its own host.

**Tests.** The script `lease_lapses_under_stalled_read_command.py`, and `the_read_command_holds_the_lease_while_its_output_blocks`.
