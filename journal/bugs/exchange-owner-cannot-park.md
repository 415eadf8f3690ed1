# An owner with no root could not outlast a lost host

**Found by** a tester of the clients.

**How it showed.** The lost maps waited in the executor's queue, and the shuffle failed at the host timeout.

**Cause.** Maps were parked only on the owner's host, which cannot send if it has no root or drains.

**Fix.** They then wait for a relay on another host, as maps do that are lost twice.

**Test.** `exchange_owner_with_no_root_fails_on_lost_host`, also with `--draining`.
