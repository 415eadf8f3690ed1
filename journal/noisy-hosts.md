# Credit among noisy hosts

**Kept: an answer that the link would idle for is set apart, the window stretches with the disorder of the data, and timeouts cover the tail of delays.**

## The problem

On 1,050 daemons on virtual machines, pings took 5, 28 and 70 ms at the median, 90% and 99% during a wide stage. The network lost nothing.
A stage of 1,000 by 50 took 1.3 to 2.3 s, where the daemons' pace allows 0.6, and 8 to 13% of its bytes were counted as lost, of which 0.4% came twice.

- **The window followed the least round trip.** It lasted 4 ms, and data took about 12 on average. A grant left it only when one made 10 ms later had been answered, which a full window did not allow.
- **The "lost" bytes were grants that lapsed.** The timeout forgets a late answer within a few samples, so it stood under the tail. A host that had itself been paused gave up on all its credit when it woke.
- **A lapse passed for a loss** if the pong came before the data or the return, and cut the limit. Late data also set off probes, which drain the link.

`--stolen 0.25 --stolen-ms 100 --jitter-us 1000 --round-trip-us 1500 --sync-ms 3` shows the same in the simulator: 1,553 ms, 11.6% lost and 0.6% twice.
[An earlier model](late-senders.md) missed it, since it had no jitter, and a host that woke read all that it had missed before its timers ran.
