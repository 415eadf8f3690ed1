# Short copies kept a failed coflow's host from leaving

**Found by** the walk of four steps.

**How it showed.** A drain never ended. One other host had lost its copy, and a second had been cut off from the leaver before it got a flow. No third had room.

**Cause.** A failed coflow's whole copy is fed no more, and a host that holds a lot is never chosen for it again.

**Fix.** If no host is found, or one has refused, the copies that have less than the leaver are retired. They go on serving what they have, and their hosts can take new ones.

**Tests.** `a_host_with_a_short_copy_of_a_failed_coflow_takes_a_full_one`.
