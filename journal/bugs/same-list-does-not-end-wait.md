# Own IDs were refused for minutes after all hosts had the same list

**Found by** tests of the changes to host lists. It was a regression of [discounting answers under other lists](restored-hosts-deny-coflow.md).

**How it showed.** One host missed an addition, and the other seven later restarted. It then took up the list by a reload, but 13 to 35% of clients' own IDs got `unavailable` for over 200 s more.

**Cause.** It had forgotten nothing, so it asked its peers nothing, and they did not learn of its reload until their next round, four host timeouts later.

**Fix.** A host notes the peers that recalled under another list, and shows them its lists when it takes up a new one. A peer that could not use its answer then asks again. What counts as an answer is unchanged.

**Cost.** One message to each such peer. It is sent once: if it is lost, the wait lasts until the next round, as before.

**Test.** `lineage::the_wait_for_a_host_with_an_old_list_ends_when_it_reloads` had 23 of 100 refused without the fix.
