# A repeated `submit` or `add` was a conflict once its source had gone

**Found by** the tester of the Python client, and the tester of batches.

**How it showed.** On a cluster on one machine, a script that was started again got `conflict`.

**Cause.** The first run declared the size of the file, and the second could not.

**Fix.** The commands send flows as they are given, as they did on several machines. `submit` still adds an estimate.

**Cost.** On one machine, room is reserved at admission only for sizes that the manifest declares.

**Test.** `python/submit_repeat_conflicts_once_source_is_gone.py` and `python/repeated_add_command_conflicts.py`.
