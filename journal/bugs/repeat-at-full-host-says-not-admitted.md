# A repeat of an admitted submission was told that nothing was admitted

**Found by** following up earlier suspicions. A host that was steward of `max_coflows` answered `overloaded` for IDs that were complete elsewhere.

**Cause.** It refused before asking any keeper.

**Fix.** That shortcut is gone. The limit is checked when a draft is settled, once the keepers have found the ID unused.

**Cost.** A full host deals out a draft and asks the keepers before it refuses, as it does for a tenant's quota.

**Tests.** `repeat_at_full_host_says_not_admitted.py`, and `a_full_host_still_answers_a_repeat`.
