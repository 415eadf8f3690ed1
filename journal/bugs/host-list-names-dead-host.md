# `GET /v1/hosts` named a dead host in place of the live one at its address

**Found by** the tester of membership.

**How it showed.** That followed `tagflow hosts transient` for the dead one.

**Cause.** Of two seats with one address it took the one that had changed last.

**Fix.** It asks both, and takes the one that answers. The call takes up to 2 s longer until the dead one is evicted or removed.

**Tests.** `host_list_names_dead_host_for_live_one.py`.
