# Order in a shared core

**Kept: rack-mates exchange what they want of their link, by rank, and learn its rate together.** `e257fff`, mended in `ddfd415`.
Priority by delay and a window that follows delay are in `752a9ba`, and went in `e257fff`. Their switches are environment variables:
`RACK=2 DELAY=1` and `SW=2`.

## The problem

On `hall` in racks of 40 at 4:1, the mean was 1.7 times Sincronia's, against 1.03 with no oversubscription. A fluid model showed that our rank would give 1.03
if the core obeyed it. But hosts that share only a rack's link never see each other's coflows, and loss divided it among them.

We tuned on two simulated stand-ins. *Small hall* is 160 hosts for 6 s at 23% load (one seed; Sincronia 146 ms, and we take 151 on a flat network). *Racks* is 12 hosts at 1 Gbps in
racks of four, whose link is as fast as one host (three seeds; Sincronia 76 ms).

| Mean in ms, and bytes lost | Small hall | Racks |
|---|---|---|
| Loss limits alone | 190, 1.0% | 143, 16% |
| Priority by delay, the best of seven settings | 181, 0.5% | 140, 15% |
| A window that follows delay, with no ranks | | 181, 0.4% |
| Lower and slower loss limits | | 161, 3% |
| The exchange, told the link's rate | 160, 0.2% | 125, 5% |
| The same, told 1.15 times the rate | | 117, 9% |
| That, with the window that follows delay | | 171, 0.6% |
| **The exchange, learning the rate** | 163, 0.3% | 124, 6% |

## Why not delay

A receiver paced each coflow's grants, and cut the pace when the round trip passed a target that was lower for heavier coflows. An earlier probe of
the same idea took a fifth off the full `hall`, to 1.4 times Sincronia, so ours may not be its best form. But three faults belong to the idea:

- A grant crosses the other two links to the core, so the round trip has as much noise as signal. One-way delay needs clocks that agree to 0.1 ms.
- Ranks span twenty octaves, and a standard queue is 1.3 ms. A host's own window stands for 2.
- TCP ignores delay, and shallow buffers show none.

Every design that kept the queue short lost more in use of the link than it gained. At these loads 5% of the core is worth 8% of the mean.

## What the exchange needed

| Tried | Finding |
|---|---|
| A share that ends after one idle round | It came back as new, and claimed a whole link each time. The rack moved a tenth of its limit |
| A coflow's hosts share by bytes left | No better than equal shares (163 and 163), so it went |
| A report as soon as a coflow comes or goes | No better than one for each round (163 and 162), so it went |
| Rounds of 4, 8 and 16 ms in racks of 40 | 160, 160 and 161. The longest has a quarter of the messages |
| A coflow that has used up its part claims only a little more | Worse in large racks (168): all its hosts then take the same slack |
| Charging an offer before its grant comes | No effect |
| Senders hold credit until their part allows it | Not built: at a fortieth of the link, three quanta wait 30 ms and lapse. They hand it back, and stop offering |

A report to each mate in each round is the square of the rack's size, and makes the simulator two to three times slower there. One host that added them up would be a leader.

## Learning the rate

This was the hard part. With the rate given, the first build was already at 163, and with it learnt, at 176 to 182. Five faults, in the order that we met them:

1. **Most loss is at hosts' own downlinks.** It set the rack's limit to a third of the truth. Now no host counts for more than 12% of its own bytes.
2. **Each host raised the limit once a round, and all took the highest.** So it rose 40 times too fast.
3. **One round overstates what was delivered**, by up to 30%: the queue takes some, and a lost tail is known 10 ms late. A mean of five rounds does not.
4. **An innocent link stayed limited by another's losses.** Once cut too far it was always full, so each loss looked like its own. In a scene of two stages, the light one took 2.1 s
   where 0.4 was due. The means of whole workloads had hidden this, and a small test found it. Racks' links are mostly alike, so the sender now blames the busier of the two. That took it to 0.46 s, and small hall from 173 to 163.
5. **Random loss shut the link.** At 10%, a stage of 3 s took 15 to 19. We first tolerated twice the usual loss. But a real overload then became usual, at 32% lost, and when the usual was learnt only
   below the proven rate, it was learnt too late. What works is to notice that cutting did not help, and stand aside: 2.7 s. At 1% loss the same stage takes 2.5 s, against 2.0 with no exchange, which sends 30% of its bytes twice.

Where one rack's link is much slower than the others', and never far enough below theirs to be ruled out, the fourth rule may blame the wrong one. Loss limits then share it, as before. We did not measure that.

## Real runs

Twelve daemons at 1 Gbps in racks of four at 4:1, beside tuned cubic, from a harness outside the project with the conditions of `tagflow versus racks`. One run for each seed.

| Limit after a cut, over the proven rate | Machine | Gain over cubic | Sent again |
|---|---|---|---|
| 0.2.0 | 8 virtual cores | 1.55, 1.46 | 21, 20% |
| 96% | The same, and the same seeds with one more | 1.72, 1.68, 2.06 | 8.4, 8.4, 6.5% |
| **91%** | The same, three fresh seeds | 3.34, 2.34, 1.50 | 5.7, 4.5, 6.3% |
| | 32 cores, those seeds at once | 3.06, 2.36, 1.51 | 6.8, 5.2, 6.7% |

Cubic's time varies much with the seed, so only the last column compares. In the simulator 91% has a higher mean on these racks, 142 ms against about 125, and a lower one on `hall`: 1.15 to 1.17 times Sincronia, against 1.17 to 1.24. Another change to the rank came between those. We took it to stay under 8%.

With other TCP traffic offering 3% of each link, that traffic's transfers across the core took 110 ms beside Tagflow, 153 beside 0.2.0 and 226 beside cubic (one seed, at 96%).

## Fleet

On 30 s of `fleet` at 3:1, a few stages took 40 minutes and more, and the mean was 62 s against Sincronia's 2.1. They moved by turns alone. The simulator shrinks a
host's quantum around short stages, and a downlink limit that is cut then is too small for one coarse grant afterwards. We found that by reading the code, and with `b986e52` the same run takes 2.17 s. A daemon never changes its quantum.

All 300 s, at 20% load, take 2.39 s against Sincronia's 2.29, and at 12% load 1.26 against 1.24. Those two runs had the shared peak and the quiet rounds of the next section, but
not its news, and came before the one controller.

## A second look at the learning

The scene of two stages passed its test on one seed, by luck. Two more bytes in a report took the light stage from under 600 ms to 630, and over twelve seeds it took 425 to 1,310. Traces showed four faults.

1. **One round doubled the proven rate.** A new stage's grants count at once, and their loss a round later. The guilty link then looked far from full, so the innocent ones were blamed, and cut until they stood aside.
   Now a rise counts a round late, and the short proof takes the lesser of two rounds.
2. **Loss that was blamed on the other rack counted as delivered.** A report now has both figures.
3. **A host that had been idle made the cut from its own empty history.** The peak is now shared.
4. **Coflows of equal rank deadlocked.** A host ordered its own by arrival and its mates' by name, so each of two could wait for the other. The rising limit hid it, as slowness: 50 equal stages took 3.3 s, and now 2.1.
   With the rate given, they stood for 10 s.

| Tried | Finding |
|---|---|
| The rate given, at 95% of the truth | Small hall 1.10 to 1.11 times Sincronia, against 1.14 to 1.19 for every way of learning it. So the learning is what stands between us and 1.1 |
| Giving worse coflows the slack that the rack leaves, by feedback | Worse, 1.16 against 1.11. Overshoot costs more than idleness |
| Worse coflows yield only to what better ones used | Worse, 1.14 to 1.23 |
| **Wanting 1.15 times what was used** | The same mean, and small stages 1% sooner |
| **News when a coflow comes or goes** | The light stage's median falls from about 520 ms to 450. Four times in a round took control to 1.29% at 100 Mbit/s, so it is rationed by bytes |
| News, equal parts and one saved quantum, in racks of four | 1.2% lost, but 2.05 times Sincronia against 1.65. Resending 2% costs a fifth of the mean there, so we left it at about 5% |
| **Quiet rounds while the link has room** | A twentieth fewer events on small hall, and no change in the mean |
| Rounds that all mates end together | No faster to simulate, and no better |
| Starting one direction from the other's rate; rising faster after a first cut | Within the noise, which is about 0.02 on three seeds |

None of this moved the mean of `hall`. On seeds 41 to 43 it was 228, 261 and 283 ms before, and 229, 259 and 283 with the first three faults mended. The one controller took it to 232, 287 and 295 by itself,
which we did not trace. But the scenes are reliable: the light stage's worst of 48 runs is 518 ms.

Real `racks`, from the outside harness on 32 busy cores, has gains of 1.93, 1.46 and 1.75 with 5.0, 4.6 and 5.5% sent again.

**Shallow buffers in racks are worse than in 0.2.0.** With queues of 64 KiB at 1 Gbps, bursts overflow at any rate, so the rack is always crowded and its limit settles too low. The mean is 1.67 times that with usual
queues. It was 1.54 before these changes and 1.22 before the one controller, and 0.2.0 has 1.16, of a mean that is a fifth longer. With the rate given it is 1.2, while losing twice as much. A slower fall of the proven rate helped, but the slowest
lets random loss hold the limit for too long. Loss alone may not be enough to tell a full link from a shallow one.

**Beside one greedy TCP flow across the core,** one Tagflow flow takes 62 to 71% with queues of 1 and 5 ms, so that flow is slower than beside cubic. Loss limits set that share, and it is as on a host's downlink.
Views 50 ms stale cost 7% in racks, against 1% without. We did not look into why.

**The tests.** Each of these changes to the code now fails one: no exchange, ranks reversed, ranks ignored, either direction deaf, dead mates believed for 100 rounds, no standing aside, flows within a rack held back,
both racks always blamed, and ties broken differently. The earlier bounds let the dead mates pass. The mean in racks is also held to the ideal, so that pinning a new figure cannot hide a lost order.

Shallow buffers are taken further in [shallow-racks.md](shallow-racks.md), and the share beside TCP in [beside-tcp.md](beside-tcp.md). With both, at `97335bd`, on three fresh seeds:

| | Median | Worst |
|---|---|---|
| Real `racks`, from the outside harness: gain over cubic | 1.82 | 1.61 |
| The same: bytes sent again | 3.2% | 3.3% |
| Real `gray-link`: stages on that host, over the ideal | 1.29 | 1.31 |
| `hall` in racks, over Sincronia | 1.22 | 1.38 |

On `hall` the means are 276, 262 and 291 ms, against 246, 266 and 283 at `84afe14`. In the first run a dozen stages that arrived together waited up to 1.5 s, and we did not trace why.
With another seed for the simulator that workload takes 254 ms against 253, and with only those two changes 247.

## What is left

While the limit holds a host back, every event scans up to 128 waiting flows for one that may go. That is bounded, but with hundreds of active coflows it is most of the transport's time.

In racks of four, flows last about one round, so what a host used says little of the next. The rack's traffic swings between a tenth and twice the limit, and the queue holds half a round. That
is most of the 1.6 times Sincronia there. Shorter rounds made it worse. Charging each host for its mates' actual bytes, every millisecond, is untried.

[The simulated figures](../docs/performance/order.md#a-shared-core) are from seeds that no choice was made by.

## What the constants trade, in 0.5.0

| Constant | Value | With more | With less |
|---|---|---|---|
| `CROWDED_LOSS` | 3% | More is sent again | Hosts' own losses limit the rack |
| `KEPT` | 91% | The core overflows | It idles |
| `ROUND_PER_MATE` | 0.4 ms | A new coflow overloads the core for longer | More messages |

## Figures up to 0.5.0

### 4,000 hosts

**Simulated**, all 300 s of `fleet` in racks of 40 at 3:1, in chunks of 8 MiB. At 20% load the core is 60% full on average, and overloaded in the burst.

    tagflow generate fleet --seed 201 --load 0.2 > fleet.jsonl
    tagflow sim fleet.jsonl --rack-hosts 40 --oversubscription 3
    tagflow ideal fleet.jsonl --rack-hosts 40 --oversubscription 3 --step-ms 20

| Load | Alone, s | Ideal fair | Sincronia | Tagflow | Gain | Over Sincronia | p99, over ideal fair's | Sent again |
|---|---|---|---|---|---|---|---|---|
| 12% | 1.11 | 2.87 | 1.24 | **1.26** | 2.3 | 1.02 | 0.69 | 0.05% |
| 20% | 1.86 | 8.48 | 2.29 | **2.39** | 3.5 | 1.04 | 0.62 | 0.27% |

The second takes 50 minutes on eight threads. These figures are of [an earlier build](shared-core.md#fleet), with other loss limits.

### Hard conditions

scripts/holds.py --seed 7
    sudo scripts/holds.py --real --runs 3

The script holds each figure to a bound, and marks those that are out of it, which are **bold** here. These are **simulated**. Racks are of eight at 4:1, unless stated.

| Condition | Figure | No racks | In racks |
|---|---|---|---|
| Dense open stages at MTU 1500 and 100 Mbit/s, on seeds 11 to 13 | Control bytes on the worst link | **1.07 to 1.24%** | 0.996 to **1.08%** in racks of 12 |
| The same at 0.5, 1 and 25 Gbps | | | At most 0.70%, 0.66% and 0.21% |
| A round trip of 20 ms, at 1 to 25 Gbps | One flow's share of the link | 96% | |
| 10% loss | Time over that without | 1.3 to 1.5 | 1.3 |
| Switch queues of 256 KiB at 25 Gbps, or 64 KiB at 1 | The share of 32 senders to one | 98% | |
| Queues of 256 KiB at 25 Gbps | Mean over that with usual queues | 1.8 | 1.6 |
| Queues of 64 KiB at 1 Gbps | The same | 1.2 | 1.1 |
| Views 50 ms stale, over 400 stages active | Mean over that with fresh ones | 1.02 | **1.13** |
| 1,000 coflows at once | The longest wait | | 308 ms |

The first row is harder than `rack`, on which control [stays under 1%](../docs/performance.md#control-traffic).

These are **real**, at 1 Gbps: the medians of three or five runs of each [case](../tools/lab/README.md#tagflow-links), with queues of 1, 5 and 20 ms.

| Case | Tagflow's share | The greedy cubic flow's | The same beside cubic |
|---|---|---|---|
| `beside-core`: one flow across the core | 60, 38, 42% | **39**, 62, 57% | About half |
| `beside-mesh`: nine flows | 71, 61, 69% | 29, 39, 31% | 14, 17, 21% |
| `ecn-beside`: only Tagflow gets marks | 64% | | |
| `ecn-off`, `ecn-on` | 96%, 99% | | |

With marks the switch drops nothing. Every datagram carries the DSCP of `link.dscp`.
