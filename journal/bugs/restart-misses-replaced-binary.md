# The restart for a late disk ends a daemon whose binary was replaced

**Found by** the tester of the fixes to late disks and leases.

**How it showed.** A package replaced the binary while a host awaited its disk. At the mount the daemon exited with "cannot start again". Nothing was lost.

**Cause.** It is our own, from 1dbb62fb: `current_exe` names the deleted file.

**Fix.** The daemon runs its own command line again, as a supervisor would. So it then runs the new binary. `/proc/self/exe` would keep the old one, but rename the process to `exe`.

**Test:** `late_disk_ends_daemon_whose_binary_was_replaced`, which failed in both of the tester's runs without the fix.
