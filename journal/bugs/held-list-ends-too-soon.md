# A held list ended while added hosts were still unsure

**Found by** the tester of the changes to host lists.

**How it showed.** Eight hosts grew to twelve while host 0 was dead, so the [previous list was held](hosts-added-beside-dead-one-refuse-ids.md). Host 2 died, the added hosts restarted in turn, and host 0 came back. Then 20 to 27% of clients' own IDs got `unavailable`, with one host down.

**Cause.** The list ends once all hosts have answered. Host 0's answer completed a set that had host 2's from before its death, which the restarted hosts no longer had.

**Fix.** When a peer first answers while the list is held, the earlier answers are dropped and all are asked again. That can only make the list end later.

**Cost.** One more round of questions for each such peer.

**Still open.** Only a peer's first answer does that. If a third host dies, the added ones restart again and host 2 returns, the list ends too soon as before.
Ending it only on answers from the last host timeout would cover that, but a round among thousands of hosts can take as long, and the list might then never end. It was not tried.

**Tests.** `lineage::a_held_list_does_not_end_on_the_answer_of_a_host_that_has_since_died` had 24 of 100 refused without the fix. `a_held_list_outlasts_a_third_death` is expected to fail.
