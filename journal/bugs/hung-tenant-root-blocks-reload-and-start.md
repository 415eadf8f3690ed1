# One root on a hung mount blocked every reload, and the start

**Found by** tests of the operator's tools.

**How it showed.** A tenant's root stopped answering. A reload never answered, so another tenant's revoked token went on working. After a restart the daemon did not come up.

**Cause.** Every root was opened, only to log a warning. The start also followed the links in the host's roots and disks with no deadline.

**Fix.** The warnings have a thread that nothing waits for. Links are followed on other threads too, and a path that takes over 5 s is used as it is written.

**Test.** The script `hung_tenant_root_blocks_reload_and_start.py`.
