# Repeats and detours kept slow hosts slow

**Found by** a run of 4,200 hosts, in which one machine with half of its CPU failed 26 stages as `host_lost`. A tester then showed it on one machine: of 200 stages from 20 slow senders, 29 to 70 completed in 95 s.

**Cause.** Every peer took a late answer for a loss or a cut. It repeated from 10 ms on, from three ports and by a third host, and both ends then knocked. That was 96% of what the slow hosts read.

**Fix.** What a peer is sent falls as its answers get later. [slow-hosts.md](../slow-hosts.md) has the rules, and what they cost.

**Tests.** `repeats_and_detours_keep_slow_hosts_slow`, and `the_probes_for_complete_stages_leave_a_slow_host_time_for_new_ones`.
