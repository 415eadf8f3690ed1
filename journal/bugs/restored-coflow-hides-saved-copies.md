# A restored coflow hides flows that have moved (open)

**Found by** the second tester of the membership fixes. The deletions were found by reading.

**How it showed.** The keepers went back to before a reroute. The stand-in had the only copy, and answered `wrong_host`. A second copy could not be read either.

**Cause.** The record does not name the holder, and takes no reroute and no verdict. The gate's lists also name only recorded flows, so a host could leave with forgotten ones, and an unlisted copy of a forgotten batch was deleted.

**Fix.** Only for the deletions: the gate lets nothing of such a coflow go. Its holders therefore cannot leave until the release.

**What failed.** We had any host serve a whole copy that fitted the recorded readings, as after a failure. A tester showed that a replaced receiver then served other bytes than the forgotten verdict's. The empty share that this needed also let a host with 0.5.0 leave with the only copy. Both were undone. A fix needs holders to store the verdict's sum with their flows.

**Considered, and not built.** The undone fix would give no wrong bytes if it served only flows with a recorded reading, since any later verdict had those bytes. That would pass the script, which reads its flow before the backup, but would help no unread flow. And the stand-in would again need the empty share.

**Tests.** `restored_coflow_hides_saved_copies.py`, expected to fail, and `walk/restored.rs` for the deletions.
