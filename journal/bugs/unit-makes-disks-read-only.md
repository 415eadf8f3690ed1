# The packaged unit made the documented disks read-only

**Found by** tests of the operator's tools.

**How it showed.** With disks under `/mnt`, as the manual shows, the daemon exited with "Read-only file system". No systemd was run: a mount namespace stood for it.

**Cause.** `ProtectSystem=strict` leaves only the unit's own directories writable.

**Fix.** `ProtectSystem=full`. To list `/mnt` would have mended one layout only, and the drop-in that the unit advised [hid a replaced disk](unit-never-sees-replaced-disk.md).

**Cost.** Outside `/usr`, `/boot`, `/etc` and the home directories, the daemon can write wherever its own user may, as in `/tmp`.

**Test.** The script `unit_makes_disks_read_only.py`.
