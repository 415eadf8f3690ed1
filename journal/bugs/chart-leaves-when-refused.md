# A pod left for good when the API server refused its question

**Found by** the tester of membership.

**How it showed.** With a `nodeSelector`, a 401 or 403 for the node had a restarting pod leave.

**Cause.** [Our own fix](chart-skips-leave.md) took the refusal for a node with no labels.

**Fix.** Labels count only in an answer of 200.

**Cost.** None.

**Tests.** `refused_stop_hook_leaves.py`.
