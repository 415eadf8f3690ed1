# Overload that was spread over many hosts was not refused

**Found by** the tester of limits.

**How it showed.** 60 daemons shared a core, and got 300 small stages a second at random hosts. 3% were refused, and 8,358 of 10,500 were still under way 35 s after the load had ended.

**Cause.** A transit with a member that had missed two repeats was put down to a fault, and under overload nearly all have one. Each host also had a grace of its own, and needed 64 transits to see a flood.

**Fix.** [A limit on the jam](../overload-of-many-hosts.md) that overdue transits show.

**Tests.** `overload_that_is_spread_over_many_hosts_is_refused_and_soon_drains`, `a_slow_machine_has_only_the_stages_that_name_it_refused`, `so_are_those_that_their_host_leaves_to_a_keeper`, and `load/overload_of_many_hosts_is_not_refused.py`.
