# `drain --wait` cleared a host that coflows still needed

**Found by** tests of the operator's tools.

**How it showed.** With two of eight hosts dead, it said that a third could be removed. A third of all coflows then had no quorum.

**Cause.** Keepers follow from the host list alone, so a drain hands nothing over, and it did not look at the other hosts.

**Fix.** `drain` asks the fleet. If an ID could lack a quorum without this host and the silent ones, it names those, and `--wait` goes on waiting. To count only the registers that the host keeps would have missed new coflows.
Among thousands of hosts a few are always dead, so it lets pass a share of IDs under one in a million: about thirty dead hosts of 4,000. Such an ID would wait, and get no wrong answer. `--wait` also no longer exits with 0 once the drain is cancelled.

**Cost.** The last step takes up to 2 s more beside a silent host.

**Tests.** `tests/faults/wrong/drain_hands_over_no_record.py`, `roster::tests::a_host_is_needed_only_beside_as_many_dead_ones_as_a_coflow_can_do_without`.
