# A stop undid an accepted restore

**Found by** CI, in which `copy_of_one_disk_hides_originals.py` failed once. With 48 runs at once on 8 cores, 4 of 96 failed.

**How it showed.** A restored host was accepted, reloaded, and stopped at once. At its next start it waited for `tagflow restore accept` again, and its flows gave `unavailable`.

**Cause.** The reload only started the look for the operator's file. The look removed that file, and the journal lost its mark of a copy two threads later.
A stop in between left neither. We first suspected four of the newest fixes to late disks and binds. The log of a failing run showed that the second start was still a copy.

**Fix.** The reload waits until the mark is gone and a disk has that. After 5 s it answers `unavailable`, and so does each later one until that holds.
A reload now waits for every disk to list its files, for at most 5 s each, and not for one that is known to hang.

**Tests.** `stop_undoes_accepted_restore.py`.

**A second cause of failures** was in the scripts: 3 of those 96 runs copied a running host's directory while it renamed its `reached-` file. Four scripts now begin such a copy again.
