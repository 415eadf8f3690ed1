# Small reroutes of a wide coflow stopped its steward's host

**Found by** the tester of load.

**How it showed.** After 400 reroutes of one flow each among 40,000, the host answered nothing for up to a minute. Other coflows failed with `host_lost`.

**Cause.** Each reroute unpacks and deals its whole coflow again, and nothing limited their rate.

**Fix.** A steward's host charges each to its tenant by the size of its coflow, before the work, and refuses those past a budget. In the same case 14 were taken, and small stages took up to 3.6 s on busy cores.

**Cost.** The others get `overloaded`. Such a coflow takes about three a second, of any number of moves.

**Tests.** `a_flood_of_reroutes_of_a_wide_coflow_is_refused_for_a_while` and `load/many_reroutes_stall_their_host.py`.
