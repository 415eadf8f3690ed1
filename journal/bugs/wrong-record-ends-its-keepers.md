# A wrong stored record ended each of its keepers in turn

**Found by** reading, and then by a test that changes one byte of a coflow's record or log on all its keepers.

**How it showed.** About one such record in 300 made its steward panic. The next keeper would take over, and read the same record.

**Cause.** Stewards relied on copies that are in order and distinct, on a complete coflow being sealed, and on dropped flows being counted among all.

**Fix.** A term checks the record that it finds. If that is wrong it writes nothing, and answers `conflict` until the coflow is released.

**What is left.** The check has only the shapes that 4,000 such records showed, since a daemon cannot go on after a panic. About one in 50 [kept a member busy](wrong-sum-keeps-member-busy.md).

**Tests.** `control/wrong_records.rs`.
