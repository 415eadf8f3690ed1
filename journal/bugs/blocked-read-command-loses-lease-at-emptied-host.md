# A blocked `tagflow read` lost its lease at an emptied host

**Found by** tests of the client fixes.

**How it showed.** The receiver came back with an empty disk while the consumer stalled, and the coflow was released.

**Cause.** That of [the 404 from `hold`](hold-denies-coflow-that-host-has.md): only a read fetches the owner's key.

**Fix.** The command now holds the lease [another way](lease-lapses-under-stalled-read-command.md), by reads.

**Test.** The script `blocked_read_command_loses_lease_at_emptied_host.py`.
