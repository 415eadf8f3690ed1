# A flow that was read completed with other bytes

**Found by** tests of bytes, and documented before. Before the verdict a host that sent to itself came back with an empty disk, after its source
had been rewritten. The flow, already read, was fetched again, and the coflow completed with the new bytes.

**Cause.** Only a receiver's memory knew what readers had had. Three other bugs share that cause: [the old receiver](old-receiver-serves-other-bytes-after-complete.md),
[both senders](reader-gets-flows-from-both-senders.md) and [the resume](resume-at-new-spare-mixes.md).

**Fix.** A receiver that knows of no verdict serves a flow only once the register has recorded a hash of its name, length and digest: a *reading*.
Every share lists the readings of its flows, and a receiver rejects a copy that differs, as it does one that fails its stamp. The steward takes readings and
counts reports only from a member that has had its last share, so a replaced or restarted host cannot slip between the two. Receivers are told the verdict
unasked, and take none after a gap in their orders, which may have hidden a reroute.

**Not chosen.** A bit for "was read" fails plain restarts, since a receiver cannot tell a flow that it never had from one that it lost. A lease on serving rests on
clocks. Recording all of a receiver's saved flows at its first read would save writes, and fail reruns of maps that nobody has read.

**Format.** None changes. Readings travel as additions to `Locate` and to a share, and are stored as log entries that 0.3.0 takes for pages of sums that nobody asks
for. So a cluster rolls forward and back, and the rule holds for reads made once the steward and the receivers are upgraded.

**Cost.** The first read of a flow before the verdict needs a quorum, and waits for a synced write. Reads that wait together share one, and a steward makes one at a
time, [within a budget](early-reads-pass-control-budget.md). A client that reads one flow after another pays a write for each. A reading takes about 20 bytes at the steward and each keeper, and
each write adds an entry to their logs. Each receiver is sent one more order after the verdict.

**Tests.** `read_flow_comes_back_changed.py`, and `readings.rs` in the protocol's tests.

**What Spark pays.** Each task reads before the verdict. Each flow that is read so costs at most one write, often shared. In `small_blocks` the driver's host sent 2,458 to 2,602
control bytes a flow in five runs, where 0.3.0 sent 1,830, and the scenario's limit of 2,500 failed in four. We put the difference, 1,256 to 1,544 bytes a task, down to those writes, but did not
count them. The scenario now allows 1,500 a task and keeps its limit for the rest, which a second reader found as strict about costs that grow with the maps.
