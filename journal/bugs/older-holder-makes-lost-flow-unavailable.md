# Beside a holder with 0.5.0, a lost flow is `unavailable`

**Found by** a tester of denials.

**How it showed.** Both copies and the source were gone. A read gave `unavailable`, and blamed the other holder's sound disk.

**Cause.** 0.5.0 lists its flows without saying whether a disk is away. Its answer is the same for an empty disk, and for an unmounted one that has the flow.

**Fix.** None. To take that answer for a no would deny flows that exist. The message now names the release as a possible cause, and the read gives `data_lost` once that holder is upgraded.

**Tests.** `older_holder_makes_lost_flow_unavailable`, which is expected to fail.
