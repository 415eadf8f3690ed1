# The disks of 0.7.0 did not open after a lost quorum

**Found by** a design review, and shown by a tester of the operator's tools.

**How it showed.** In a cluster that had once accepted a restore, every keeper exited at the upgrade with "a sound record that this version cannot decode".

**Cause.** The date of a loss had become a struct under its old tag. Behind that lay a second fault. A record now names the last loss that its admission knew of, and old records name none. So a coflow that was admitted after the loss would have answered `conflict`, if one keeper lacked it.

**Fix.** The date [keeps its tag, and its meaning](../release-0.8.0.md#what-format-5-meant).

**Tests.** `upgrade_of_0_7_0_refuses_disks_after_restore.py`, `the_records_of_each_released_format_say_what_they_said`, `so_it_does_after_a_lost_quorum` and `a_loss_under_format_5_still_bars_only_what_came_before_it`.
