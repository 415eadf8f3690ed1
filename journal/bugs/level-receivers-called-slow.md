# Receivers that were held back alike were reported slow

**Found by** tests of the core, whose script for a slow source had to name both healthy receivers as `known`.

**How it showed.** Four senders of 4,000 flows of 4 kB each fed two receivers. With three such clusters on one core, a healthy receiver was named in 10 runs of 12. On an idle machine none was.

**Cause.** A log of the steward's inputs showed two.

- The search for stragglers blames a host that has twice the flows left of its idle peers. With four senders and two receivers, both receivers always have. One fast span set the best rate, and then everyone counted as idle.
- Both receivers' estimates swung between 5 and 29 MB/s. One that lags keeps its low rate for 1.8 s, and the other reported its estimate of the moment, so they seemed three times apart whenever one rose first.

**Fix.** A straggler must be behind another member of its own direction, if there is one: that has finished, has half its part left, or carries three times as much.
And a host that keeps up claims no more than the least rate that held it back in the last 3.6 s, unless it has since moved a quarter of its link.

**Cost.** If all of several senders are equally slow, none is named, as was already so for disks. A slow link or disk can be named up to 3.6 s later if most members were just held back too.

**Test.** `the_narrow_side_of_a_shuffle_is_not_slow_while_its_hosts_keep_level` in `stragglers.rs`, and `a_host_that_was_held_back_too_is_no_measure_for_one_that_still_lags` in `gait.rs`.

**What is left.** On that shared core, a receiver was still named in 1 run of 18, for 0.2 s. That run was not traced, and its host may really have had less of the core.
