# A map on a draining host failed its `Exchange`

**Found by** work on the Python client.

**How it showed.** The coflow failed with `draining`.

**Cause.** A draining host refuses its part in a coflow that is new to it, and a refused batch fails the coflow.

**Fix.** `write` asks its host first, and raises `DrainingError`. `run` then tries the map again. [Receivers are asked too](exchange-fails-if-chosen-host-drains.md).

**Test.** `test_a_map_on_a_draining_host_is_refused_and_fails_nothing`.
