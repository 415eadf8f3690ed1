# An unmounted disk exposed an older file, which was sent

**Found by** the tester of earlier leads.

**How it showed.** A synced, untouched source completed with another job's bytes. A new script showed the same for a file on tmpfs, a link on the path, and a late source whose sender was running.

**Cause.** The proofs were about the file that was opened, and none about where its path had led.

**Fix.** [One rule](../lost-pages.md) replaces the proofs. The path and its links must have led through the same mounts since the call. The daemon checks that for a prompt opening too.

**Tests.** `bytes/unmounted_disk_exposes_older_source`.
