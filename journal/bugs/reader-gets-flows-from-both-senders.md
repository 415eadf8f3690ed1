# A reader had flows of both a sender and its stand-in

**Found by** tests of the clients. One partition was read on a host that then died. Both its ends were rerouted, the map gave other bytes, and
the coflow completed.

**Cause.** Only the dead host knew that it had been read.

**Fix.** [Readings](read-flow-comes-back-changed.md), where the cost is too. The new receiver is told what was read, and fails the coflow with `source_changed`.

**Tests.** `reader_gets_flows_from_both_senders.py`, and `a_flow_that_was_read_on_a_dead_host_completes_only_with_the_same_bytes`.
