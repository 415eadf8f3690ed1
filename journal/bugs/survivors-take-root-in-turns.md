# Survivors that were away in turns each took the root

**Found by** a tester of the upgrade and of lost quorums.

**How it showed.** All of the root's voters were destroyed. `tagflow hosts destroyed` ran on one survivor while the other two were paused, and then on one of those while the first was. That made two clusters, and the remedy in the warning left coflows `unavailable`.
By reading, each side refills the groups that have no voter left, and after a day both admit a client's own ID there. That is two verdicts.

**Cause.** A claim of the root passed over every silent host.

**Fix.** Only a minority of the stable hosts that are not declared destroyed may be silent, so any two claims share a host. That host names the earlier claimant, which must then answer. The error lists the hosts that are awaited.

| Option | Why not |
|---|---|
| Wait for every stable host | Among 200, a few are always down. The operator would have to destroy them, flows and all |
| A majority alone | A claimant that is cut off just as it takes the root is still missed |

**Cost.** If half or more of the other stable hosts are down, they must be started or declared destroyed too. So must a host that dies during its own claim.

**What it misses.** Claims are remembered only in memory. A split still comes of a claimant that is cut off before anyone hears of its root, if all who answered it then restart.

**Tests.** `survivors_that_are_away_in_turns_get_one_root`, `a_lone_survivor_names_the_hosts_that_it_waits_for_and_goes_on_once_they_are_declared` and `mended_split_leaves_coflows_unavailable`.
