# A wiped voter stopped asking when the root moved

**Found by** the soak's seed 4000000025, once other changes had shifted its timing.

**How it showed.** Three of the root's six voters were wiped while it moved, which is within the limits. Every call then answered `unavailable`, and told the operator to accept a restore.

**Cause.** A wiped voter waits until it is seconded, and that counts for one generation. Two had been seconded in the old one, and had stopped asking. They were no holders
of the new one, so they waited again, but no timer ran. A change of the chain would have started it, and the chain could not change without their votes.

**Fix.** Word of a new generation starts the timer too. It only asks, so no rule of voting changes.

**A wrong guess.** The errors named six hosts with a newcomer among them, so it looked like a newcomer that could not vouch for the others. Printing each question showed that none was being asked.

**Test.** `faults_break_no_promise_of_leavers_and_holds` fails without the fix at this commit. That rests on the seed's timing, and no test is aimed at the case.
