# A lease lapsed while the owner's batch was being parsed

**Found by** further tests of the leases. 0.3.0 has it too.

**How it showed.** An add of 500,000 flows was read whole 150 ms before a lease of 2 s ended. It got `released`, and a saved flow was deleted.

**Cause.** The engine heard of a call only after its parse, so the host answered the roll call with no knowledge of it.

**Fix.** A submit, add, reroute or read of many flows whose body may be over 16 KiB is announced to the engine before the body is read (`Call::Announce`). A roll call renews in its caller's name, at the steward's own host too. Shorter bodies wait for nothing.

A wait beside the parse would not do: it ends at once for a decided coflow, and would look for a steward for every large submission.

**Cost.** Two more pieces of mail to the engine for such a call. An owner's slow upload holds the lease while it lasts.

**Tests.** The script `lease_lapses_while_add_is_taken_in.py` fails without the fix. It holds back the last byte, so that it does not depend on the speed of the parse. `leases::a_call_that_is_still_being_parsed_keeps_the_lease_if_it_is_the_owners` covers the engine.
