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

All 300 s of `fleet` in racks would take over an hour on 8 cores. On 30 s of it at 3:1, a few stages took 40 minutes and more, and the mean was 62 s against Sincronia's 2.1. They moved by turns alone. The simulator shrinks a
host's quantum around short stages, and a downlink limit that is cut then is too small for one coarse grant afterwards. We found that by reading the code, and with `b986e52` the same run takes 2.17 s. A daemon never changes its quantum.

## What is left

In racks of four, flows last about one round, so what a host used says little of the next. The rack's traffic swings between a tenth and twice the limit, and the queue holds half a round. That
is most of the 1.6 times Sincronia there. Shorter rounds made it worse. Charging each host for its mates' actual bytes, every millisecond, is untried.

[The simulated figures](../docs/performance/core.md) are from seeds that no choice was made by.
