# Hosts that were added beside a dead one refused clients' own IDs

**Found by** tests of the operator's tools. 0.3.0 went by an ID's date, and admitted them.

**How it showed.** One host of six was dead, and four were added. Every gate passed. When the previous list ended, by its time or by the next change, 15 to 23% of submissions under clients' own IDs got `unavailable`, until the dead host was dealt with.

**Cause.** An added host cannot tell that it is not one that has lost its disk. So it is sure of an unknown ID only once all of the ID's keepers have answered, or three have vouched, and hosts that start together cannot vouch for each other.
While the previous list counts, its keepers do the remembering. That list ended on mere answers from the new one's hosts, and IDs that are kept by the dead host and three added ones then had no quorum.

**Fix.** The previous list ends only when the new one can stand by itself: all of its hosts have answered, or all but as many as a coflow can do without have forgotten nothing. Until then a host asks the unsure ones again once in each retention time.
A host that most others have left behind goes on leaving as before. No rule of the register changed and nobody is sure of more, so the fix cannot admit an ID twice.

Our first version broke `a_host_that_missed_a_change_does_not_bring_the_old_list_back`. The dead host came back while the others still held the list for it, so it then counted the list for a whole retention time. They now tell it when they leave.

**Cost.** Until the dead host is back, replaced or removed, every term needs a quorum under both lists, where the dead host uses up one of the spare keepers. After growth from three to five hosts, a second dead old host then stops most or all calls, and after growth from one or two, any dead old host stops all.
Before, that was so for the retention time, and after it only some IDs waited. A drain that the old list cannot bear waits as long. That cost was too high, and such lists are [no longer held](held-list-halts-grown-cluster.md).

**Still open.** A host counts only two lists, so a further change drops the old one, and the refusals begin. They name the dead host, and its removal ends them. Issued IDs and older coflows are served.

| Tried on paper | Why not |
|---|---|
| An added host is sure once it has left the previous list, or if it has `joins` set | Take keepers D, A, B, C, X and Y. The first four have left the list, and admit an ID while X and Y are cut off. A, B and C lose their disks, D dies, and X, which restarted, gives them the previous list again. The five would admit the ID anew |
| Old hosts attest that nobody has yet asked them in order to leave the list | A further change leaves it without asking anyone. If that has reached only D, A, B and C, and the three then start empty with the list before it, the ID is admitted twice. Hosts of 0.3.0 could not attest it either |
| Old hosts attest that they have heard of only one boot of the added host | An earlier boot can join through D alone, and vote while the others are cut off |
| The further change keeps the oldest list as the previous one | Hosts that did leave it have chosen values under the middle list alone |
| `handovers_left` stays above 0 | It would shut the gate of every later restart and upgrade, in clusters that always have a dead host |

What is left to try is for an added host to cast no vote until most old hosts have stored that it exists, so that they can later tell its first boot from another. That is a new record and message, and needs the model to cover joining.

**Tests.** In `lineage::`, `hosts_added_beside_a_dead_one_refuse_no_id_once_the_previous_list_has_had_its_time` had 20 of 100 refused without the fix. `that_list_goes_once_the_dead_host_is_back_though_another_has_died` and
`removing_the_dead_host_ends_the_need_for_that_list` show that the list does end. `a_second_change_beside_a_dead_host_refuses_no_id` is expected to fail.
