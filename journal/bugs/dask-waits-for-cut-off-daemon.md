# Dask waited 45 s in every shuffle for a daemon that was cut off

**Found by** a tester of the connectors.

**Cause.** The worker's probe asked only what its daemon could answer alone, and that daemon then held each call for 20 s.

**Fix.** While a worker has calls under way, its probe also asks for the status of a new ID, which needs keepers. After 5 s with no answer it ends those calls, and reports no host until an answer comes.
On busy cores, a query that took 6 s with no fault and 92 to 98 s with a cut now took 9, 8 and 22 s.

**What failed.** `peers_silent` stays 0 on a host that is cut off at rest. The list of available hosts shows the cut, but every worker would fetch all hosts every 2 s.

**Test.** `test_a_daemon_that_is_cut_off_is_left_out_until_it_is_back`.
