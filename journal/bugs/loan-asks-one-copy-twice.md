# A read with `anywhere` asked one copy twice, and the other never

**Found by** the soak, in seed 4276000119.

**How it showed.** A read of a failed coflow never ended. One host had both a lot's present copy and the one that a reroute had retired, and only the retired one had the flow.

**Cause.** A loan's order lists the hosts that have had it. The steward struck off a host's first place in the record's order, and then chose by merit. So it struck off the retired copy, and chose the present one again.

**Fix.** It sorts by merit first.

**Test.** `a_read_anywhere_of_a_failed_coflow_asks_both_copies_that_one_host_has`.
