# A tenant with a small quota kept another from an empty disk

**Found by** a tester of the API and its guards.

**How it showed.** A tenant with 10 MB of a disk of 300 MB had 25 stages of undeclared size, each with one map of 150 finished. Another tenant's 20 MB failed with `no_space` beside 292 MB of free room.

**Cause.** A receiver holds room back for what older coflows look set to need. The host's claims were one list for all tenants, and nothing capped a claim by what its tenant could ever take.

**Fix.** Only tenants have lists of claims. Against another tenant, those of one count together for at most what its quota and its portion leave it. Each portion is worked out as if the claims before it had been taken, so even tenants with large quotas touch nothing that is set aside.

**Cost.** Two tenants whose quotas pass their portions no longer keep strictly to the order of age for the last 18% of a disk.

**Tests.** `forecasts_take_other_tenants_room.py`, `portions::of_the_room_that_undeclared_coflows_look_set_to_need`.
