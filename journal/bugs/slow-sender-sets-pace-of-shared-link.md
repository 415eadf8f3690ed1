# Under `fifo-lm` and `fair`, a slow sender set the pace of a healthy one

**Found by** tests of the transport.

**How it showed.** The healthy flow fell to the slow host's 10% of the link.

**Cause.** The two had grants in turn, and the slow one's filled the window. Its limit by rate lapsed, and no new probe began, since not all data was late.

**Fix.** That of [two-slow-senders-starve-healthy-stage.md](two-slow-senders-starve-healthy-stage.md). The healthy flow now has 84 to 88%. Under `fair` a flow that cannot go also kept its coflow first in the order, to the gain of that coflow's other flows. The search now compares the flows that can go.

**Test.** The script `slow_sender_sets_pace_of_shared_link.py`, and `slow_senders_leave_the_rest_of_a_downlink` and `under_fair_a_slow_sender_gains_its_coflows_other_flows_nothing` in `transport/tests/starving.rs`.
