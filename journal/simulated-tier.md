# The target's tier, simulated

    tagflow sim-fleet --hosts 5200 --seconds 20 tier-calm tier

It has 5,000 senders at 25 Gbps, 200 receivers at 100, and 400,000 stages an hour with spares. Of each kind 2% are dead, and clients still name the dead receivers.
Senders vanish at the rate of 10% in three minutes, and are replaced at 5% an hour. One more receiver dies. Clients reroute lost senders to stand-ins that have the sources at once.

Each stage counts, in a class by what it lost, beside its own time in a run that loses nothing. `vanish` used to leave out the stages that lost a host, and now counts them so too.
**The run has 20 s of stages, and not three minutes,** since each second takes about 14 CPU-s. So 56 senders vanish, and no stage happened to lose one. The simulator charges nothing for processors or handshakes.

| Stages of 2,134, on one seed | Spares as first built | With keepers chosen by hints |
|---|---|---|
| Did not end within 10 s | 2 | **0** |
| Lost no host: mean over the calm mean | 1.21 | 1.00 |
| Named a dead receiver, 218 of them | 5.16, with a p99 of 1,109 ms | 1.21, with a p99 of 22 ms, as when calm |
| Lost a receiver, 2 of them | 157 ms | 126 ms |
| **All that lost no sender,** for a target of 1.10 | 1.78 | **1.06:** 3.55 ms |

With clients that rerouted by themselves and no hints, 4 s of the same took 28 times the calm mean.

The second column has two changes, which were not timed apart, and some of the spares' own. A wide submission goes to no keeper that is said to ail, and an ID is issued from a group with no keeper that is said to be silent.
We take the two stages that did not end for a group with three dead keepers, as happened [on real machines](where-the-time-goes.md#the-third-run), but did not trace them. IDs that clients make can still fall into such a group.
