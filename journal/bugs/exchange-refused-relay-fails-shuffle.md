# One refused write of a twice lost map failed the whole `Exchange`

**Found by** the tester of the clients.

**How it showed.** `write` raised `DrainingError`, and writes on other hosts then raised `SourceMissingError`. A host with no room failed the shuffle too.

**Cause.** [Our fix](exchange-cannot-park-map-twice.md) has such a map await batch 0 of a relay. A refused `keep` drops that batch for good, and the shuffle's source is then missing.

**Fix.** An attempt first keeps its files in a new coflow that nothing awaits, so a refusal fails only that `write`. It then moves the map to a host that has not had it. Only if none is left does it fill the awaited batch.

**What remains.** In that last case, a host that starts to drain or fills up between the two calls still fails the shuffle. Eight hosts are tried, so it takes a very small cluster. `python/exchange_fails_if_relay_drains_between_keeps.py` shows it, and is expected to fail.

**Cost.** Such a write needs one more of its tenant's coflows, and may copy its files twice.

**Tests.** `python/exchange_refused_relay_fails_shuffle.py`, and `python/exchange_full_relay_fails_shuffle.py` for room and for the last case.
