# Three throttled receivers stopped their sender's healthy stage

**Found by** tests of the transport.

**How it showed.** Receivers that ran for 10 ms in each 100 left another stage 3% of an uplink that was 83% idle.

**Cause.** Their unanswered offers counted as work in sight, and three were enough to stop all lower offers. Their timeouts had grown to cover the pauses.

**Fix.** The rule of [two-slow-senders-starve-healthy-stage.md](two-slow-senders-starve-healthy-stage.md), for offers and their answers. A receiver that lags has a margin of its own (`sender/unanswered.rs`). The stage now has 84%. Letting an offer's hope run out would not do: the next offer goes to the same receiver.

**Test.** The script `throttled_receivers_idle_senders_uplink.py`, and `throttled_receivers_leave_the_rest_of_an_uplink` in `transport/tests/starving.rs`.
