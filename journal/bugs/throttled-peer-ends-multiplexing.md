# Under `fifo-lm`, a throttled peer's light stages keep the seat

**Found by** tests of the transport's fixes.

**How it showed.** Behind 60 stages from a host that ran 5 ms in each 200, a healthy stage of 400 kB took 4.4 to 6.9 s beside a giant. 0.3.0 took over 10.

**Cause.** From reading: [a seat is given up](dead-peer-ends-multiplexing.md) only by a coflow with no waiting flow, and a flow whose peer has no room still waits.

**Fix.** The first light coflow ends the seating because it will soon be gone. One that waits for a peer that lags will not, so it counts as heavy on that link: it keeps a seat, and the next gets one too. The stage takes 0.05 s.
Taking its seat away would have left it only turns beside a giant. Judging by time would have taken one wait for each of the 60.

**Cost.** A sender may find a receiver to lag only by a turn's answer, so there the stage took 0.7 s in simulated time.

**Test.** The script `throttled_peer_ends_multiplexing.py`, and `light_coflows_of_a_throttled_peer_do_not_end_multiplexing` in `transport/tests/starving.rs`.
