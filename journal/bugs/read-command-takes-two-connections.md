# `tagflow read` commands evicted each other

**Found by** tests of the client fixes.

**How it showed.** Of 100 commands that waited at a host with 128 TCP connections, up to 35 failed. The first fix of a lease under a stalled command brought this in.

**Cause.** Each kept a second connection for `hold`, even while its read only waited, and came straight back when that was closed.

**Fix.** The command holds the lease [another way](lease-lapses-under-stalled-read-command.md), and only while it is busy with its output. Between those calls the connection is idle, and idle ones are closed first.

**Test.** The script `read_command_takes_two_connections.py`.
