# Two hosts that swapped addresses never met

**Found by** the tester of membership.

**How it showed.** Both answered `unavailable` for good.

**Cause.** A seed's answer had the asker at its recorded address, and so left out the seed's own line as a repeat.

**Fix.** The answer has the asker where it says that it is.

**Tests.** `swapped_addresses_never_meet.py`.
