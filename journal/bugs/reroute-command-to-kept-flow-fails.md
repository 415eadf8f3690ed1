# `reroute --path` failed a coflow if it named a kept flow

**Found by** the tester of the clients.

**How it showed.** The coflow failed with `source_missing`.

**Cause.** The command took `tagflow:flow/...` for a relative path.

**Fix.** It shares the test for a relative path with manifests.

**Test.** `python/reroute_command_to_kept_flow_fails_coflow.py`.
