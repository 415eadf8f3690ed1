# A repeated share stopped all links of a wide stage

**Found by** a tester who pushed the limits, while looking for the cause of [a stall on 4,250 hosts](../where-the-time-goes.md#the-second-run).

**How it showed.** A share's first datagram was lost on its way to a few senders that had started in the last two host timeouts. All links stood still for about a second, and all receivers then ended together.

**Cause.** Such a host took any repeat for a share that its earlier boot may have had. Its source then offered nothing until the log had its sum, and a draft logs nothing.

**Fix.** A host that has just made its key has had no earlier boot. Any other holds the share for one round trip, which [shows whether it is younger than this boot](../dating-a-share.md).

**Tests.** `a_first_boot_doubts_no_share_however_young_it_is`, `a_host_that_has_restarted_acts_on_a_repeated_share_after_one_round_trip` and `load/repeated_share_idles_wide_stage.py`. The walk `a_share_that_comes_again_has_one_first_opening` guards the doubt that must stay.
