# A steward needed 4 s to reach 4,000 senders

**Found by** [the runs at full size](../where-the-time-goes.md#the-second-run).

**How it showed.** The last member had its share 3.9 s after the call, and members asked the keepers for a takeover from 4.1 s.

**Causes.** The steward was a transient host, and made a session with each sender on the thread of its control plane. A member that had found it silent meanwhile asked for its share again, even once it heard it.

**Fixes.** [A keeper that has just answered leads such a stage](../cold-sessions.md#the-keeper-as-steward-again). A member forgets a silence that has ended.

**Tests.** `a_transient_host_leaves_a_submission_to_a_keeper_only_if_it_would_have_to_greet_many_members`, `a_wide_submission_waits_for_no_dead_keeper`, `a_wide_submission_waits_for_the_keeper_that_has_it_and_outlives_that` and `a_member_that_hears_its_steward_again_asks_for_nothing`.
