# Under `fifo-lm`, a throttled peer's light stages keep the seat

**Found by** the tester of the transport's fixes.

**How it showed.** Behind 60 stages from a host that ran 5 ms in each 200, a healthy stage of 400 kB took 4.4 to 6.9 s beside a giant. 0.3.0 took over 10.

**Cause.** From reading: [a seat is given up](dead-peer-ends-multiplexing.md) only by a coflow with no waiting flow, and a flow whose peer has no room still waits.

**Fix.** None yet, and none was tried.

**Test.** The script `throttled_peer_ends_multiplexing.py`, which is expected to fail.
