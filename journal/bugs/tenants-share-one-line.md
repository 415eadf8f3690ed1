# All tenants stood in one line

**Found by** a tester of the API and its guards, as three bugs and a lead.

| One tenant had | Another's work | Now |
|---|---|---|
| 80,000 late sources that name unsaved flows | Five kept bytes took over 10 s. Beside 200,000 they failed, as not saved in time | Under 0.1 s |
| 5,000 that name batches yet to be added | Its one such source started 28 s late | Under 0.3 s |
| 60 calls for the available hosts, beside a dead one | Its call took 31 s | 3 s |

**Cause.** Each was a semaphore for the whole host, served in order of arrival.

**Fix.** [Tenants take turns](../taking-turns.md). A source is given up only once its question has had a place for half a second, so time in line is never the flow's fault. Sources' calls follow a reload of `max_calls`.

**A second bug.** With 20,000 sources the new script passed without the fix. The host was spending a whole core on 25 answers a second, since each `not_found` made it try all parked readers of the coflow again. `wrong_host` had been cured of that, and `not_found` now is too.

**Tests.** `waiting_sources_take_only_their_portion_of_calls.py`, `awaited_batches_delay_other_tenant.py`, `host_lists_delay_other_tenant.py`. `waiting_kept_sources_starve_other_tenant.py` has the full size, and needs a quiet machine.
