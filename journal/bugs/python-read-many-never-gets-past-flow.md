# Python's `read_many` never got past a flow that outlasted every connection

**Found by** tests of sources, as a suspicion.

**How it showed.** Behind a proxy that cut each answer short, `read_many` began the same flow again and again. If each try lasted over a second it never gave up either, since that counts as a new outage.

**Cause.** A read of many flows can start only at a flow's beginning.

**Fix.** After a broken call the next flow is read by itself, which resumes from the byte that it had reached, in the same version.

**Test.** `test_read_many_gets_past_a_flow_that_no_connection_lasts_for`.
