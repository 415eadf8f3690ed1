# A keeper with an empty disk stayed unsure of most coflows

**Found by** the tester of membership.

**How it showed.** With 10,000 open coflows, its `handovers_left` stood at 5,904 for two minutes.

**Cause.** Until it was confirmed it held 4,096 requests and dropped the rest, which idle stewards never repeated.

**Fix.** Once it has worked off those that it held, it tells each host whose requests it dropped that messages were lost.

**Tests.** `empty_disk_stays_unsure_of_many_coflows.py`.
