# A release during a compaction destroyed other coflows' flows

**Found by** tests of the core.

**How it showed.** With no fault, 23 to 81 of 300 unreleased coflows failed their checksums, in punched holes.

**Cause.** A compaction recorded its whole new segment as held, and then its moves in steps. Between two steps the bytes that were yet to move were held and not in use, which is what a hole is.

**Fix.** The segment's end is recorded after the last move, so until then it holds nothing that could be punched. That order had come in a little earlier, [for another reason](damaged-journal-deletes-flows.md), and the first fix had not seen this bug.

**Tests.** `compaction_punches_moved_flows.py`, and `a_discard_amid_a_compactions_moves_punches_none_that_are_to_come`.
