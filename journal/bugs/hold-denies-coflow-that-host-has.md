# The call `hold` answered 404 at a coflow's own receiver

**Found by** tests of the client fixes.

**How it showed.** A client took the refusal as final, its lease lapsed, and its flows were deleted. No release had the call.

**Cause.** A receiver learns the owner's key only from a read, a verdict or a rejoin. The call passed on the refusal that a read's own hold retries.

**Fix.** The call is removed. `tagflow read`, its only user, holds the lease [another way](lease-lapses-under-stalled-read-command.md).

**Test.** None, as there is no call. `blocked_read_command_loses_lease_at_emptied_host.py` has the same cause.
