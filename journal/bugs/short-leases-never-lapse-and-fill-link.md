# Many short leases never lapsed, and filled their steward's link

**Found by** tests of the core. The fix for [the lease without a quorum](lease-lapses-without-quorum.md) caused it.

**How it showed.** The owner of 5,000 coflows with a lease of 2 s died. All were live 55 s later, and control bytes took up to 62% of a link of 0.1 Gbps. Even 2,000 idle coflows with a lease of 10 s took 11%.

**Cause.** Each lease made eight writes, and started afresh if one was late. Enough of them made each other late, so none ever ended.

**Fix.** A look now asks the link whether a quorum has acknowledged its probes, and one probe serves every lease. Acknowledgements do not wait behind a backlog. The only write is that of the
[roll call](large-manifest-lapses-lease-under-reader.md) at the end. Many roll calls can still make each other late, so each late one lets the next take twice as long as it did.

A stalled disk does not show in a probe, and need not: the owner's call reaches the steward, and the lease does not run while it is held. A budget for the eight writes would have made a lease's length grow with the number of coflows.

**Cost.** A lapse takes two writes, where 0.3.0 took one. Thousands that end together can run a few leases long: on a busy machine the 5,000 were gone 4 to 12 s after their owner.

**Tests.** `short_leases_never_lapse_and_fill_link.py`, which without the fix fails only on a busy machine. In `leases::`, `many_short_leases_cost_little_while_they_run_and_all_lapse` always does.
`a_lease_lapses_among_hosts_that_are_always_slow` and `a_lease_starts_afresh_after_a_brief_lack_of_quorum_that_ends_before_it` guard the new rule.
