# `tagflow rescue` can report bytes that its disk lost, and succeeds on a wrong directory

**Found by** a review of the design, and the tester of the operator's tools.

**How it showed.** With a failed writeback on the output's disk it printed "Copied". On an empty or wrong directory it warned, and exited with 0.

**Cause.** It synced no file, and opened the descriptor for `syncfs` after its writes, so it missed an error that another had taken. An empty directory passed for a new disk.

**Fix.** Each file is synced before it gets its name, and each directory before the report. A directory with no file of a store is refused. The cost is one sync for each flow.

**Tests.** `rescue_names_no_file_that_its_disk_lost.py`, and `a_rescue_fails_for_a_damaged_flow_a_later_format_or_a_missing_directory`.
