# A former receiver of an open coflow leaves while its disk is away

**Found by** the walk's first search of four steps. It has not been shown on real daemons.

**How it showed.** An open coflow's receiver is rerouted, restarts without its disk, and leaves. The stand-in's copy has a flipped bit, so the last sound one goes with the leaver.

**Cause.** A host counted flows that it had given up as possibly on a missing disk only after a verdict. Before one it saw no former copy, and so asked the gate nothing.

**Fix.** It counts them before the verdict too.

**Test.** `four_steps::a_former_receiver_of_an_open_coflow_waits_for_its_disk`.

**Cost.** Such a host waits until its disk is back or given up.

**Left.** Of 145,292 walks, 24 broke a promise, and six were of this shape. `four_steps.rs` has four of the others, expected to fail. Two never ended: the steward sent one copy's share again and again, and the test grew to 13 GB. The walk has no bound on events, so those have no test yet.
