# After a restore, a coflow completed with another file's bytes

**Found by** the tester of the operator's tools.

**How it showed.** An open coflow got batch 1 after its keepers' backups. They were restored, the owner added another file as batch 1, and the coflow completed with the first file's bytes.

**Cause.** Only the record went back. The receiver knows flows by their numbers, and took the one that it had for the new one.

**Fix.** A promise says if its value is from a backup, or only from another keeper. A term that finds a backup's value and no keeper's own vote marks the record, which then takes no new batch, reroute or seal. The first version refused every coflow from before an accepted restore. The soak failed that at once, since an operator may accept while a sound keeper is only late. The cost is that such coflows must be submitted again, even if the copies lacked nothing. The soak's clients now cancel them. Keepers that all restart between their confirmation and the first term still hide the restore.

**Tests.** `restored_coflow_completes_with_forgotten_batchs_bytes.py`.
