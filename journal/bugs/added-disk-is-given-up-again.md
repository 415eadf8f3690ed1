# A disk that was added back was given up again at the next start

**Found by** the tester of the operator's tools.

**How it showed.** A disk was removed while `storage.dir` had it with a trailing slash, and added back without one. After a restart it was `removed` again. If it was not mounted, its flows gave `data_lost`.

**Cause.** Disks were looked up by path, and their removals were recorded by text. `disk add` cleared the record of the new spelling only.

**Fix.** A change to a path's record clears those of its other spellings.

**Tests.** `a_disk_stays_added_however_its_path_was_spelt_at_its_removal`, and the script `added_disk_is_given_up_again_at_restart.py`.
