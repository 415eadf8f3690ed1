# A wiped keeper never caught up if a coflow was submitted while it started

**Found by** a tester's record of clients' requests, in 3 of 74 runs, and by the soak.

**How it showed.** `handovers_left` stayed above 0 with all hosts up, until that coflow was released. Meanwhile the keeper counted towards a lost quorum.

**Cause.** A vote could mend the keeper's last doubtful register, and only other events reviewed its loss.

**Fix.** Each change of a register reviews the loss of its group.

**Test.** `wiped_keeper_never_catches_up_beside_new_coflow.py`. It is a race, which the script met within 8 to 12 tries before the fix, and not in 87 after it.
