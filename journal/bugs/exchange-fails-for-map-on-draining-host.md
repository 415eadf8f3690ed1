# A map on a draining host failed its `Exchange`

**Found by** work on the Python client.

**How it showed.** The coflow failed with `draining`.

**Cause.** A draining host refuses its part in a coflow that is new to it, and a refused batch fails the coflow.

**Fix.** `write` asks its host first, and raises `DrainingError`. `run` then tries the map again. A host that starts to drain between being chosen and its first batch still fails the shuffle.

**Test.** `test_a_map_on_a_draining_host_is_refused_and_fails_nothing`, and for what is left `python/exchange_fails_if_host_drains_before_first_map.py`.
