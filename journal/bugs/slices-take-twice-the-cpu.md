# Flows of many slices took twice the CPU

**Found by** tests of the fixes to sources, as a suspicion.

**How it showed.** For 20 flows of 1,500 slices of 4 kB on tmpfs, the sender took 3.0 to 4.0 s of CPU, where 0.3.0 took 1.3 to 1.8 s. The machine was busy.

**Cause.** [The look at every file before a flow's last bytes](early-slice-keeps-stale-index.md) opened each with all the checks of rights, and read each index again.

**Fix.** A file that was quiet and settled, and whose name the kernel has cached with the same inode and status-change time, is not opened. Any other takes the long way.

**Cost that is left.** 1.8 to 2.2 s of CPU against 1.1 to 1.5 s in runs beside each other, and about 1.1 s against 0.8 s by the clock. Without a look at each name, a replaced index gives a reducer another's records.

**Test.** `an_index_that_changes_while_its_data_is_sent_is_seen` now lets its files settle, so that it meets the short way. No test times it.
