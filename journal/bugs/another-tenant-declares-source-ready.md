# Another tenant's `ready` completed a coflow with half a file

**Found by** the tester of the guards.

**How it showed.** Where the daemon cannot see writers, any tenant that knew a coflow's ID could have its late source sent.

**Cause.** The call ignored its caller.

**Fix.** It asks the control plane, which compares the caller with the owner as for any call.

**Cost.** A sender that has not been told the owner's key asks the steward once, so that call needs a steward.

**Tests.** `another_tenant_declares_source_ready.py`, and `strangers_are_refused_every_call.py` for the whole table of calls.
