# A dead former receiver delays a certain failure (open)

**Found by** the tester of the fixes to copies and membership.

**How it showed.** A saved flow's source was deleted, and its receiver died and was rerouted. `source_missing` came after about 32 s with a host timeout of 3 or 6 s, and after 90 s with 60. Meanwhile the status had no trouble. 0.5.0 fails at once. The tester first took it for an endless hang.

**Cause,** by the tester's reading. Since b6b6a1e0, `holders/search.rs` counts a place that is not yet lost as having the flows. Only the receiver's fetch after a stall seems to repeat the search.

**Fix to try.** Repeat the search when a former receiver is lost or removed, and list that host as a trouble while it is awaited.

**Test.** `dead_former_receiver_delays_failure.py`, which is expected to fail.
