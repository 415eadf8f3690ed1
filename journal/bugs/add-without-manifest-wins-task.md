# `add` with no manifest added an empty batch, which won its task

**Found by** the tester of the clients.

**How it showed.** A user left out the `-` for standard input. The real attempt was superseded, and the coflow completed with no flow.

**Cause.** Only `submit` checked that it had been given flows.

**Fix.** `add` needs a manifest or a `--flow`. A manifest may still be empty.

**Test.** `python/add_command_without_manifest_wins_task.py`.
