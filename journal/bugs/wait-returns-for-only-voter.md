# `--wait` returned while the host was the only voter

**Found by** the tester of membership.

**How it showed.** A host's replacement joined and was evicted before any group had moved. `hosts remove --wait` then succeeded, and every record went with the old machine. `hosts transient --wait` and `drain --wait` did the same. Run on the removed host itself, `hosts remove --wait` never returned.

**Cause.** A group with nowhere to go wants the voters that it has, and the count of groups to move compared only those two. A drain took a host whose peers were all evicted for a lone one. A host that has left hears of no later move.

**Fix.** A group counts as yet to move while any of its voters is on its way out or has a new address. A host is alone only if it has no peer, evicted or not, and a repeated drain has the root confirm its chain first. On a host that has left, the command succeeds if none of the hosts that it names has a vote, and otherwise says where to repeat it.

**Tests.** `remove_wait_returns_before_any_move.py`, `waits_return_for_the_only_voter.py` and `remove_wait_hangs_on_removed_host.py`.
