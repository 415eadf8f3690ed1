# A held list ended while added hosts were still unsure

**Found by** tests of the changes to host lists.

**How it showed.** Eight hosts grew to twelve while host 0 was dead, so the [previous list was held](hosts-added-beside-dead-one-refuse-ids.md). Host 2 died, the added hosts restarted in turn, and host 0 came back. Then 20 to 27% of clients' own IDs got `unavailable`, with one host down.

**Cause.** The list ends once all hosts have answered. Host 0's answer completed a set that had host 2's from before its death, which the restarted hosts no longer had.

**Fix.** When a peer first answers while the list is held, the earlier answers are dropped and all are asked again. That can only make the list end later.

**Cost.** One more round of questions for each such peer.

**The same after a third death.** At first only a peer's first answer did that. If a third host died, the added ones restarted again and host 2 returned, the list ended too soon as before.
Now so does the answer of any peer that has been silent to the question. That too can only make the list end later, and makes no keeper sure of more.
Our first try looked for a restart with the question open, and missed it, since a question to a lost host is dropped.
We did not go by the age of the answers: a round among thousands of hosts can take a host timeout, and the list might then never end.

**Tests.** `lineage::a_held_list_does_not_end_on_the_answer_of_a_host_that_has_since_died` had 24 of 100 refused without the first fix. `a_held_list_outlasts_a_third_death` fails without the second.
