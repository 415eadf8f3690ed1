# A planted link was sent once its file had been replaced

**Found by** the tester of membership.

**How it showed.** The owner saved a new version by a rename, and the tenant sent the old one.

**Cause.** [Our own fix](links-and-lists-pass-the-check.md) took a file with one link for no hard link.

**Fix.** If the daemon sees the protection off, the number of links does not matter. If it cannot see the setting, the first rule stays, since the stricter one would refuse sound files on protected machines.

**Cost.** With the protection off, a token's private files in shared directories are refused. Each private source reads the setting.

**Tests.** `planted_link_is_sent_once_its_file_is_replaced.py`.

**Later.** A protection that is hidden now counts as off too: `planted_link_is_refused_if_its_protection_is_hidden.py`. The package's `sysctl.conf` turns it on. The daemon could learn the setting by trying to link the source, but a success would change that file's times, and so fail its coflows.
