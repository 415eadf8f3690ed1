# Each read over TCP takes a connection, even where no lease needs that

**Found by** the tester of the fixes to sources.

**How it showed.** Small reads were 2.4 times as slow, and left 9,776 ports in TIME_WAIT. Twenty reads take twenty connections, and one with 0.3.0.

**Cause.** [The fix that holds a TCP reader's lease](lease-lapses-under-tcp-reader.md) closes after every read. Only a lease that someone chose can delete saved flows, so only that needs it.

**Still open.** The host that serves a read cannot tell. Its `Brief` has the length of the shortest lease, and not whether anyone chose it. I weighed these, and built none:

| Way | Why not |
|---|---|
| Keep the connection if the length is this host's default | An owner can choose that very length, and hosts' defaults can differ. Saved flows could again be deleted under a reader |
| Ask the steward | A round trip for each read |
| Add "no lease deletes it" to `Join`, and pass it on in `Located` | It is the one to build, and safe to ignore, since a host that is not told closes. It lengthens nearly every `Join`, so the control budgets and the soak must be run again. That was too much to risk just before the release |

**Test.** The script `tcp_reads_take_a_connection_each.py`, which is expected to fail.
