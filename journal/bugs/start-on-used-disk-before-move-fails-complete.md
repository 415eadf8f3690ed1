# Starts on a used disk before the move fail a complete coflow (open)

**Found by** a tester of the fixes to leases.

**How it shows.** With no fault, a lone host moves from disk a to b while a coflow is open. It completes there, and its source is removed. The host is started twice on a before the files are moved back. The coflow is then `failed`, with `source_missing`.

**Cause.** Nothing tells a that its journal was carried away. The host resumes the coflow from that stale journal, finds neither segment nor source, and fails it. After two starts that journal has the higher count, so its verdict stays.

**Not fixed.** These rules were weighed, and none was built:

| Rule | Why not |
|---|---|
| The carried journal always leads | The segments that are moved may be the stale disk's |
| `complete` displaces a failure | Clients may have been told only of the failure. By the merge both verdicts exist, so no choice is right for all |
| A journal whose second names have gone decides nothing until they return | This is the cause, but deleted `segment-*` files look the same, and their coflows would wait for ever. It needs a way for the operator to end the wait |

Reading for it led to [a loss of coflows and a false fork](starts-before-move-back-lose-coflows.md), which are fixed.

**Test.** `start_on_used_disk_before_move_fails_complete.py`, expected to fail.
