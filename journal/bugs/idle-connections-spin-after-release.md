# Idle TCP connections asked for a released coflow 20 times a second

**Found by** further tests of the leases. It came with letting TCP reads under the default lease keep their connections.

**How it showed.** 800 pooled connections had each read once before the verdict. 40 s after the release the receiver used a quarter of a core, and held all their sockets.

**Cause.** Such a connection holds the lease until its client calls again or closes. Nothing ended the hold with the lease, and the idle limit waited for that close.

**Fix.** The engine answers a hold with `NothingToHold` if the host has no part in the coflow, or the coflow is decided and no lease can delete its flows. Once the read is written, that ends the hold, and the wait to close. A hold is asked for again every 5 s, to learn of a completion.

**Cost.** That request. While such a coflow is undecided, its idle readers still keep their sockets.

**Tests.** The script `idle_connections_outlast_their_coflow.py` fails without the fix. `leases::there_is_nothing_to_hold_once_a_coflow_has_no_lease` covers the engine.
