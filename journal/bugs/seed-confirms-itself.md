# A seed that was named twice confirmed itself

**Found by** the tester of membership.

**How it showed.** A removed host that was a seed by address and by name took 7 or 8 of 12 machines.

**Cause.** [Our own fix](removed-seed-poses-as-cluster.md) left out only one mention of the first seed.

**Fix.** All of its address's are left out. A false host that has two of the seeds' addresses still counts as two.

**Cost.** None.

**Tests.** `seed_named_twice_confirms_itself.py`.
