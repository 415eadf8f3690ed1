# A restored coflow hides flows that have moved

**Found by** the second tester of the membership fixes. The deletions were found by reading.

**How it showed.** The keepers went back to before a reroute. The stand-in had the only copy, and answered `wrong_host`. A second copy could not be read either.

**Cause.** The record does not name the holder, and takes no reroute and no verdict. The gate's lists also name only recorded flows, so a host could leave with forgotten ones, and an unlisted copy of a forgotten batch was deleted.

**First fix.** Only for the deletions: the gate lets nothing of such a coflow go. Its holders therefore cannot leave until the release.

**What failed.** We had any host serve a whole copy that fitted the recorded readings, as after a failure. A tester showed that a replaced receiver then served other bytes than the forgotten verdict's. The empty share that this needed also let a host with 0.5.0 leave with the only copy. Both were undone. A fix needs holders to store the verdict's sum with their flows.

**Fix.** A stand-in that had not restarted always served its flows, by the verdict in its memory. So a holder now stores that verdict: its flows as runs, their sum, and whether any may have had two versions. A record that has gone back gives each host that asks a share, if only an empty one. The holder then takes up the stored verdict, and the rules of a complete coflow prove its copies, one by one where another is lost. A former receiver stores an empty list, so it no longer serves what the record still gives it. See `member/coflow/restored.rs`.

A second copy that heard no verdict serves the flows with a recorded reading, since any verdict had those bytes. Every other copy answers `conflict`, and no longer `wrong_host`.

**Wrong guess.** We took the script's two cases for one. In the second, the holder is itself restored from before the verdict, so no stored sum can help it.

| Option | Why not |
|---|---|
| Store each flow's term | 24 bytes a flow on every holder, where runs and one sum take about 40 in all |
| A read path of its own, beside the member | It would repeat the rules for damage, digests and versions |
| Store the verdict of every coflow | A record that has the admission has all of a coflow that was submitted whole and not rerouted. Those wrote nothing more, until [a forgotten reroute](../lost-quorums.md#what-a-surviving-record-may-not-do) showed that they must |

**Cost.** One record, with no sync, on each holder of a complete coflow that was open, rerouted or copied. About 270 lines.

**What no holder can prove.** A copy that the record does not place there, on a host that never heard a verdict. A forgotten reroute of its sender may have replaced those bytes, and the disk looks the same either way. If no verdict came, the sources were still owed. An operator can [rescue](../rescue.md) it.

**Tests.** `restored_coflow_hides_saved_copies.py`, `restored_coflow_hides_second_copy.py` and `walk/restored.rs`.
