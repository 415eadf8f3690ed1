# Flows that were lost for good froze their receiver

**Found by** tests of the bytes. With 20,000 sources deleted and 20,000 overwritten, an emptied receiver stopped for 3 to 11 s every few seconds.

**Cause.** Each lost flow walked every unproven one to refuse its readers, and all were asked for again every 4 s.

**Fix.** The walk goes over the readers that wait. A flow whose sender has no source rests, for 4 to 60 s, unless a reader needs it (`coflow/given_up.rs`).
Resting until a reader came was simpler, but would not have repaired a flow whose source was away for a minute and deleted later.

**Cost.** With no reader, a source that is put right is found up to 60 s later, where it took 4.

**Test.** `lost_flows_freeze_receiver.py`.
