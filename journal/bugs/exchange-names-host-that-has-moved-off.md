# `drain --move` on a receiver failed an `Exchange`

**Found by** a tester of the clients.

**How it showed.** With no map for 15 s, the next batch failed the coflow with `draining`. Killing the host was survived.

**Cause.** A host with a part in the coflow was taken to go on with it. One that has handed its flows over does not.

**Fix.** A process that has added no batch for 5 s makes a trial first. If a host drains, the inventory shows whether it is leaving, and its partitions then go to the others.
That costs a trial coflow for each slow map. A map on such a host now gets `DrainingError`.

**A short host timeout.** The 5 s were safe only with one of over 20 s. `GET /v1/host` now gives `host_timeout_ms`, and the gap is a twelfth of it. A short fixed gap would have cost every cluster a trial for most maps.

**A host that only sends** is in no inventory, so a later tester failed a shuffle with one. After any refused trial, a writer now also asks its own host whether it is moving off.

**Tests.** `exchange_fails_if_receiver_drains_between_maps`, `exchange_fails_if_sender_moves_off` and `exchange_fails_on_move_with_short_host_timeout`.
