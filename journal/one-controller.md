# One controller

**Kept: one table of paths, one estimate of delay, one gauge of rate, and the control plane's failure detector. A probe tells a long path from a slow link.** `07d221d`.
The rules before it are in its parent.

## The problem

Each fault had got a rule of its own, with its own estimate. The sender and the receiver each had a timeout, and a side with no flows only ever backed off. Two detectors probed a dead peer, each within its own budget.
The window followed the least recent round trip, so on a slow link it grew with its own queue.

| | 0.2.0 | `d610501` | Now |
|---|---|---|---|
| Kinds of estimate of delay | 3 | 4 | 1, and the probe's round trip |
| Kept by a host, apart from those of single paths | 5 | 5 | 3: the transport's, the window's and the control links' |
| Estimates of a link's rate | 0 | 1, for the uplink | 1 gauge, for both links and a slow path |
| Failure detectors, each with a budget | 2 | 2 | 1 |
| Rules for a loss | 6 | 6 | 4: the cut, the least, the downlink's blame, and undoing |
| Named constants, and figures in the table of margins | 33 + 20 | 38 + 20 | 34 + 0 |

The constants are those of credit, loss, silence, shapes and the quantum. The disks', the racks' and the control links' own are left out of all three columns, and the racks' are new since 0.2.0.
The rules for a loss were joined, not replaced: it is still TCP's law. The milder cut is now a term of the cut, in proportion to the link's use, and the count of recent loss that fed only reports is gone.

## Telling a long path from a slow link

Both show as data that takes longer than the window lasts. One needs more credit, and the other less.

| Option | Fault |
|---|---|
| The least recent sample | A queue that never empties is taken for the path |
| The spacing of arrivals | A third of a link beside TCP looks the same as a link of a third. A window scaled by that gets a smaller share, and shrinks again |
| The card's counters | They miss the core, and the simulator cannot run them |
| **Drain the credit and time one grant, as BBR does** | Costs a round trip when the path has grown longer |

The probe was the easy part. Five faults, in the order that we met them, all simulated:

1. **One slow sender made the downlink look slow**, and it then held the whole scaled window. So the sender that sets off a probe has its own gauge, and only others' data counts against the link.
2. **A busy core looked like a slow link.** Its queues come and go, so some probe is prompt by chance. A small `hall` went from 185 to 218 ms, and `racks` from 126 to 135. Such a host has little credit out, so data must now be later in proportion: 190 and 126.
3. **Requiring half of the window to be out** was the first cure for that. A gray link that drops packets then went unseen, since its loss limit is lower.
4. **A grant waits in the host's own slow uplink**, so a probe can be late too. It is now compared with what data took before it.
5. **A scaled window leaves too little queue for that comparison**, and the gauge swung between a tenth and the whole. Holding the verdict for as long as the window is scaled fed on itself behind a core, and `racks` took 142 ms. A scaled window now needs only a prompt probe.

The gauge moves by at most a quarter for each reading, which makes it a median. A thread that stalls gives one bad reading and then several good ones.

## One failure detector

| Option | Fault |
|---|---|
| The control link answers for every timeout | Its acknowledgements wait 4 ms, and a lost tail would wait for control work |
| Timeouts back off for each path, with no pings | Thousands of silent peers need the budget all the same |
| **Two pings, then the control link. When that hears the peer directly, one more ping** | After a long cut, flows wake up to a tick later |

The change found an older bug. A link that had been forgotten with messages undelivered began again with news of the gap, and a probe then sent nothing, so that peer was never found silent or alive.

Five of 2,100 seeds of the soak stalled at first. Pauses between pings doubled from a timeout that strain had made seconds long, and a link on a detour tried the direct path only once in a strained tick.
With no doubling, and a knock with each request, those and 500 more pass.

## Margins

One factor, 60 kB over the quantum and at most 2.4, gives the old figures for slow links: `hold` in proportion, and the window and the offers' margin by its fourth root. The root is a fit, not a theory. `fifo-lm` lost its own row, which
cost it 1.6% on the simulated rack. A least timeout of two windows, 20 quanta in place of 24, took the control bytes at 100 Mbit/s in racks from 0.98 to 1.02%, so it follows `hold` where that is longer.

Growth of half a quantum at 1 Gbps was kinder to TCP, and took a tenant's share of a rack's link from 86 to 78%. The released figures stand.

## Real runs

One flow of 200 MiB between virtual machines, through tunnels of 0.4 to 1.8 Gbps, with `link.gbps` left at 25. One of eleven stalled until its receiver was restarted. The sender's gaps suggested that it moved by turns alone.
A test then gave the same: each turn counted as news of the flow, so under a timeout of over 250 ms, a window that was lost whole never lapsed. A path's own timeout can be that long. Turns no longer count.

| Rate over that of one cubic connection, in turn | Pair 1 | Pair 2 | Pair 3 |
|---|---|---|---|
| Before that fix | 0.78, 0.97, 0.79, 0.91 | 1.00, 0.98, stalled | 0.95, 1.03, 1.07, 1.03 |
| After it | 0.75, 0.75, 0.79 | 0.87, 0.88, 0.96 | 1.04, 1.02, 0.98 |

On the first pair a tenth of the bytes were lost and sent again.

| Mean stage time in ms, in turn | 0.2.0 | Now | The other traffic, beside those and beside cubic |
|---|---|---|---|
| `beside`, 32 quiet cores | 175, 175 | 177, 221 | 113; 121, 112; 251 |
| The same at 1 Gbps on 8 cores, the median of three runs on each of three seeds | 602, 324, 431 | 393, 336, 351 | 125, 260, 151; 125, 213, 115; 310, 295, 453 |
| `pause`, likewise | 512, 410, 438 | 487, 419, 446 | |

We did not find why `beside` has slow runs. With one cubic flow on the downlink and a queue of 5 or 20 ms, one flow now takes 54 to 72% of the link, where it took 74 to 88.

## What is left

- Paced grants still leave a queue of up to a window at a sound, full downlink. Only the part that came from the window's own growth is gone.
- On `hall` in racks, three seeds took 232, 287 and 295 ms just after the first commit, against 228, 261 and 283 at `d610501`. Other changes came between.
- One flow beside one cubic flow takes from a quarter to nine tenths of the link, by the queue and the rate.

## What the constants trade, in 0.5.0

| Constant | Value | With more | With less |
|---|---|---|---|
| `TRIPS_PER_PROBE` | 8 | A change of the path shows later | Probes idle a long path |
