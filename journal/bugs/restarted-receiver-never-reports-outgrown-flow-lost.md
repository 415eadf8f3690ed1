# A receiver that restarts in mid-refetch never reports an outgrown flow lost

**Found by** tests of the protocol fixes.

**Promise.** docs/storage.md (Room): if a flow "can never fit, its sender's digests stand in for the bytes", and a read gives `data_lost`.
043abb17 took this off the README's known issues. No byte is wrong.

**How it shows.** A source of two flows is rewritten so that each fits the quota and both do not. The receiver loses its disk, and is killed while it
fetches one again. Reads of both then stay `unavailable` (150 s, the longest that was tried). A random fuzz met the same symptom in 2 of 298 runs, also with the partial flow from another changed source.

**Cause** (by reading, not traced). The resumed copy has no digest, as it did not arrive within one boot. It is `Doubted`, so `judge`
(member/coflow/judge.rs, `must_fit`) does not read it again, and `compare_with_verdict`, which would, runs only when no flow is missing.
`versions_of` (member/coflow/outgrown.rs, `term(flow, copy).map(Some))?`) then gives `None`, so `joint_prospect` stays `Open`.
To mend: reread the copies that lack a digest when `turn_away_doubted` needs the sum.

**Runs.** 67e4cd11 fails 3 of 3, 2f404a33 2 of 2, c847ee3 passes (1 run; it lets the refetch pass the quota). So it came with the refusal of doubted flows
between c847ee3 and 2f404a33, and 043abb17 and de25cd8c leave it. `--control` (no kill) passes 2 of 2.

**Fix.** When a flow can never fit and the sum is still open, the receiver reads again the saved copies that have no digest (`take_missing_digests`).

**Cost.** One reading of each such copy. The read that sets it off still gives `unavailable`.

**Test.** `tests/faults/stopping/restarted_receiver_never_reports_outgrown_flow_lost.py`.
