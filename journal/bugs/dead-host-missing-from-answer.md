# The answer to a call that named a dead host lacked the trouble

**Found by** tests of the core, with a host that had only just died.

**Cause.** The call waited two ticks, and a peer is suspect at its third.

**Fix.** The call goes on waiting while a member that has not answered is missing its repeats, until it proves silent.

**Cost.** Such a call takes up to 1.5 s, and not 1 s.

**Tests.** `dead_host_missing_from_answer.py`, and `the_answer_names_a_host_that_has_only_just_died`.
