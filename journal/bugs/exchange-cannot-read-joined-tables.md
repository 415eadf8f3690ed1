# `read_table` could not read tables with two columns of one name

**Found by** the tester of the clients.

**How it showed.** The shuffle completed, and each read raised `ArrowInvalid`.

**Cause.** Arrow refuses to unify such schemas, even equal ones.

**Fix.** Equal schemas are joined as they are.

**Test.** `python/exchange_cannot_read_joined_tables.py`.
