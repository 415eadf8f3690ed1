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

## The rules

| Rule | Where |
|---|---|
| An offer keeps worse flows waiting for two round trips and half of the least timeout, which no peer's lateness moves. A grant does so until the link has brought nothing for as long, if the sockets can hold another window. Its peer then lags until it answers | `sender/unanswered.rs`, `receiver/granting.rs` |
| The window stretches by three times the mean time by which data is passed, up to 1 MiB. A queue of this host's own reorders nothing, so a gray link stretches nothing | `paths/downlink.rs` |
| An answer that was passed stays out of the common timeout. If several peers give such answers, any is awaited for twice the slowest, up to 100 ms. Each loss halves that | `paths/mod.rs` |
| A host whose timer is over 1 ms late waits 1 ms and a round trip before it gives up on anyone | `thaw.rs` |
| An offer that is answered after it lapsed stands, and returned credit was not lost | `sender/mod.rs`, `paths/silence.rs` |

## What each gains

Simulated, in ms, on a draft that had a switch for each rule. The stage has 1,000 by 50 flows of 10 kB, and its largest receiver needs 540 ms, or 720 with its own pauses. The stream is that of
`scripts/tier` on as many hosts. Each cell is one seed, on which the rules were tuned, and any change moves the stage by about 10%.

| | The stage | Its bytes counted as lost | The stream's mean |
|---|---|---|---|
| Before | 1,553 | 11.6% | 152 |
| All rules | 895 | 0.9% | 124 |
| Without the stretch | 1,436 | 0.6% | 138 |
| Without the wait after a pause | 1,018 | 2.5% | 132 |
| Without setting apart by idle time | 964 | 0.8% | 124 |
| Without the longer wait for any peer | 929 | 19.1% | 126 |
| With passed answers in the common timeout | 910 | 1.0% | 122 |
| The final rules | 1,013 | 2.3% | 128 |

On another workload of that shape, seven fresh seeds of the noise took 1,193 to 1,341 ms before. Six now take 752 to 816, and one 1,380, for a cause that we did not find. A fresh stream went from 186 to 153, and a stage of
4,000 by 40 from 6,970 to 3,592, for an ideal of 2,663.

So the stretch is most of the gain. Setting apart is what cures [stuttering receivers](bugs/stuttering-peers-idle-a-healthy-link.md).

On 1,050 real daemons, with one run each on the same machines, the stream's mean fell from 170 to 109 and 126 ms for a limit of 37. A stage of 40 kB flows fell from 4,009 to 3,351 and 3,265.
A first stage of 10 kB flows did not gain: 1,900 ms became 2,410 and 2,050. The next one took 998. A draft counted why receivers' links idled in the stream, in seconds over all receivers:

| | No flow on offer | Only laggards' | The window | Its gauge | A loss limit | Probes | A late thread |
|---|---|---|---|---|---|---|---|
| Before | 137 | 32 | 27 | 38 | 24 | 27 | 17 |
| With the draft | 73 | 13 | 5 | 0.3 | 6 | 3 | 43 |

## What failed

| Try | Result |
|---|---|
| Stretch by the spread of delays | The same gain, but a gray link's queue grew from under 15 ms to 23, and slow senders left a healthy stage 10% of the link |
| Keep passed answers out of the timeout, and no more | A fifth of the grants lapsed. Each lapse costs a ping, a pong and a grant, on hosts that are short of cores |
| Let unanswered pings lengthen the wait for any peer, and let no loss shorten it | With 10% loss across a core, the median of 145 seeds went from 2.7 to 3.3 s. It is now 2.5 |
| Wait 2.5 ms after a pong for the lapsed data | No gain beside the longer wait |
| Let the idle time follow the control plane's strain | The healthy sender kept 78% of its link, in place of 97 |
| Guess: the budget on control bytes holds the wide stage | It does in the simulator at 4,000 senders, at about 2,400 flows a second. On the real machines it never did |

## Cost

Simulated means in ms, before and after. `rack` on a fresh seed: 602 and 601, under `fifo-lm` 1,036 and 1,036, and under `fair` 1,508 and 1,510. On seed 1, `crowd` takes 1,132 and 1,133, `blocks` 26.6 and 26.6,
and `volleys` 13.6 and 13.6. Control bytes moved by 0.01% of a link at most.

In racks of 12, that seed of `rack` went from 2,988 to 3,245, and to between 2,673 and 3,168 with various rules left out. Four shorter workloads went from 4,501 to 4,373 in their geometric mean, so that is probably
the usual scatter in racks. They lose 6.1 to 6.9% of their bytes, where they lost 5.9 to 6.2. `scripts/holds.py` meets its bounds on round trips, loss and shallow queues. It misses two on control bytes at
100 Mbit/s, with 1.12 and 1.10%, as it did before. Its checks of stale views and waits, and the trace, were not run.

Late senders can now bring more than a switch's queue holds. In the noisy stream the queues dropped 865 datagrams, where they dropped 27. On a fresh seed it was 1,933 for 8, and in `blocks` 2,935 for 2,341.
While several peers are late, a lost tail takes up to 100 ms to repair.

## What stands in the way

Neither the stream's aim of twice its limit nor the wide stage's of 2.5 is met on those machines.

- The limit counts a machine's link, and daemons pace at half of it. So a stage with one busy receiver cannot get under twice.
- A machine of 40 senders sends about 24 MB/s of 10 kB flows, for its cores, and every receiver needs it. Meanwhile its senders get more grants at once than they may hold, and return them. That is probably
  the 21 to 28% of returned grants. The simulator's hosts take no time, and return 2 to 4%.
- A first stage loses datagrams, and its last flows then wait 0.5 to 0.9 s. A late peer's own timeout still backs off to 1 s, and the control plane's strain raises all.
- A lapse that a pong follows still counts as a loss, which was about 1% of the grants, and may cut the whole downlink's limit.
