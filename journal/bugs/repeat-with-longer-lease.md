# A submission was accepted with a lease that it did not get

**Found by** the tester of the clients.

**How it showed.** A coflow with a lease of 3 s was submitted again with one of an hour. That succeeded, and the flows went after 3 s.

**Cause.** A repeat's lease was not compared.

**Fix.** A repeat that asks for a longer lease than the coflow has is a `conflict`, if the owner chose either. Hosts' defaults may differ, so those are not compared.

**Tests.** `repeat_with_longer_lease_is_deleted_early.py`.
