# Going on without a lost host

## The problem

A coflow waited 60 s for a dead member and then failed. A client could poll for holdups, cancel, and submit the stage
again, but that moved every saved flow a second time. [lost-hosts.md](../docs/lost-hosts.md) says what it can do now.

## Hearing of it

| Question | Choice | Why |
|---|---|---|
| Does every wait end on trouble? | Only with `until=trouble` | A client that loops on a wait would spin for a minute |
| Is a submission that names a dead host refused? | It is admitted, and its answer has the trouble | An older client retries a refusal at once. And the host may only be restarting |
| What if only a member knows that the host is dead? | Its reports name the hosts that it finds silent, and the steward believes that after one timeout of its own | With many hosts, most stewards have never talked to the dead one |

A slow host holds up all its peers, so every member of its coflow looks idle. Bytes left do not tell them apart, since a
skewed receiver is late without being slow. What does is that the unfinished flows meet at one host whose link carries little.

| Constant | Value | Reason |
|---|---|---|
| `IDLE_BELOW` | A quarter of the link | Well over a host at a tenth of its rate, and well under one that shares its link with another coflow |
| `LEAST_PART_LEFT` | An eighth of its flows | The last two flows of a large fan always meet somewhere |
| `SLOW_FOR` | 750 ms | Four looks in a row, which with the first rate's two fit into 2 s |
| `LOOK_EVERY` | 250 ms | Most stages end sooner, and are never polled |

These were reasoned and then tried, not swept. On 8 real hosts at 1 Gbit/s, a disk at a tenth of the link was first reported after
1.3 s in both runs, and a link at a tenth after 1.9 and 2.5 s. One of those runs also called a healthy host slow three times. Only 21 to 45
of about 200 stages that involved the slow host were told: the finding is made for each coflow, and the others ended first or had one flow there.

Pause runs left 19 of 29 long waiters untold after 2 s, and we guessed that they were the paused host's own clients. `tagflow bad-host` now counts those apart. On seeds 21 to 23, 24 stages
waited 2 s, 17 were untold, and all 17 had called the paused daemon. No daemon can tell them, and on a paused machine they would be paused too.

### A host's own account

`tagflow bad-host` then showed how little that finds under load. A gray link was first reported after 2.4 to 3.3 s, and some stages ran for 7 s and heard nothing. The rule wants the slow host's peers idle,
and they are busy with other coflows.

The host itself knows: it measures its disks' rate and both links'. So each report now carries its *gait*, which is those rates and whether they hold it back. The steward only has to compare it with
the other members', or a cluster of slow disks would call every host slow. This serves a coflow with one flow, and tells a new one in its first answer. The older rule stays for what a host cannot
see, such as a slow source.

| Trap | Rule |
|---|---|
| A disk's estimate stays low until traffic renews it. Clients would avoid the host, and it would be slow for ever | A span counts only if the host moved half of the rate that it claims |
| A disk that has had no work counts as fast, so one that has would seem the slow one | Its rate is unknown until then |
| On a real gray link, the downlink's estimate swings between 10% and 100% several times a second. Our first rule wanted 600 ms without a break, and seldom had it | A span of 150 ms counts by its least estimate. Other spans take off a third of their time, and one that moves a quarter of the link clears all |
| A ninth of the long stages still heard nothing of a gray link | The uplink's estimate is steady, and a link that fails is slow both ways as a rule. So it counts for receivers too |

## Changing the coflow

| Question | Choice | Instead of |
|---|---|---|
| Where is it chosen? | As an entry in the register's log. It races with the verdict as a batch does, so the register's rules did not change | A new ticket, which would orphan every saved flow |
| How do members hear? | As a change to the batch's original shares | Cutting up the edited batch, which changes the rank and tells no host what to give up |
| May an entry go back to a host? | No. So a change is never undone, and may arrive late or twice | An epoch in every offer and stored flow |
| What of a part from the former sender? | It stays, and the stand-in's digest judges the whole | Starting again, which is the larger cost with few large flows |
| What of a saved flow with other bytes? | It is replaced, unless a reader may have had it | Keeping it, which mixes two runs of a task. Or always failing, which defeats the purpose for tasks that are not deterministic |

The soak found one wrong answer, in one seed of 50,000. A receiver came back after the verdict with a disk from before the reroute.
It served the former sender's copy while it still lacked other flows, and so had not compared its sum with the verdict's.
Such flows were then withheld until it had. That left two faults, and one rule mends both: a reader of such a flow makes the receiver ask the stand-in for its digest.

- **Before the verdict** the same old disk served the former sender's copy, even to a reader that had had the stand-in's. No seed hit this. I expected it
  on a host that comes back as the verdict is chosen, but that cannot happen: its share waits for a later write, and so has the verdict. The price of the rule is that
  the read needs the stand-in alive, though the disk may be current.
- **After it** an intact copy could not be read while its receiver lacked another flow whose sender was down (seed 6103476 at 5c9ffc2, one of 28,000). Asking is not enough alone,
  since word of the dead sender can come first. So that word refuses no such reader in the first 2 s, and comes again with the next request.

Real daemons then showed a false `data_lost` with the same old disk. The former sender's copy failed the verdict's sum, and readers were refused before any source
had been tried. If the stand-in had lost its disk too that lasted, since its unproven bytes could not replace a copy from before the verdict. Now a copy from an earlier boot is fetched
again once before it counts as disproved, and the sum chooses between the two. The soak missed it, and one test expected the refusal.

The soak also found one with no reroute. With a sender silent, a verdict compares no tallies, and yet it recorded the others' as proof. One that
had lost its disk and opened a changed source could then vouch for it. Now only the tallies of first openings are recorded in that case.

## What it gains

Real daemons at eae1b13, on one machine of 8 cores (AMD EPYC) with links shaped by the kernel. The harness was written for this measurement, and is not in the repository.
The workload is 16 s of about 480 stages, with three seeds. One host is killed at the peak, and clients give its flows to
a live host that has the same sources at once, as no real task would.

| | 8 hosts, 1 Gbit/s | The same at 770b50c, cancelling at once | 24 hosts, 0.3 Gbit/s |
|---|---|---|---|
| First report of the death | 1.0 to 1.5 s | | 1.1 to 1.4 s |
| Mean of the stages that involve the host | 0.28, 0.46, 0.30 s | 0.40, 0.72, 0.45 s | 0.93, 1.13, 1.10 s |
| Of those that arrive within a second of the death | 0.51, 0.96, 0.54 s | 0.70, 1.42, 0.85 s | 1.34, 1.28, 1.09 s |
| Bytes that live hosts stored twice | None | 578 to 882 MB | None |
| Bystanders' mean, over that with no fault | 1.08, 1.00, 1.10 | 1.20, 1.20, 1.24 | 1.03, 0.98, 0.99 |
| Their p99, likewise | 1.18, 1.27, 1.39 | 1.29, 2.07, 2.07 | 1.00, 0.94, 0.99 |

With 24 hosts the machine's cores were full, which may hide a difference.
A pause of 3 s, taken for a death, failed no stage. Those that involved the host took 0.45 to 0.70 s, and 13 to 37 MB were stored twice.

### The bystanders' p99

It is the second longest of about 130 stages, a large one on a link that is 90% full. We suspected credit held by the dead host, or a dead keeper. Two controls say otherwise. In one no host dies, and the later
stages are only placed as the clients would have rerouted them. In the other the stand-in is an idle ninth host. Eight hosts at 0.5 Gbps, with the p99 over that in health:

| Seed | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
|---|---|---|---|---|---|---|---|---|
| Health again | 1.23 | 0.96 | 1.00 | 1.01 | 0.96 | 0.99 | 1.00 | 1.00 |
| Killed, with busy stand-ins | 1.13 | 1.11 | 1.61 | 1.31 | 1.34 | 1.18 | 1.16 | 1.05 |
| No death, and the same placing | 1.15 | 1.12 | 1.07 | 1.32 | 1.34 | 1.15 | 1.14 | 1.08 |
| Killed, with an idle stand-in* | 0.77 | 0.97 | 0.91 | 0.94 | | 0.93 | | |

\* With `tagflow bad-host`, which may pick another host.

So the harm is that seven hosts do the work of eight, and a stage at the back of a nearly full link feels each added byte several times. In seed 7 a large stage from before the death was rerouted to the busiest host, which the control leaves out.
With 24 hosts and busy stand-ins the p99 was 1.00 to 1.03 on five seeds and 1.21 on a sixth, while health against health gave 0.84 to 1.04.

Ranking rerouted bytes last would hide this. But two thirds of the stages are then the involved ones, a coflow is to keep its rank, and a client that places its next stages on live hosts brings the same load. We did not build it.

One count looked like saved bytes moved again: up to 190 kB, in some runs of a short workload. The host had died while admitting a stage, whose first bytes moved under a ticket that was never chosen. With no submission at that host there were none in eight runs.
Killing the admitting host after each hop of a simulated admission agrees: flows moved again only if it died in the first 1.2 ms, before the keepers had its ticket, and the client's answer came at 2.4 ms.

## Mutations

Of 40 rules broken [one at a time](mutations.md), 17 survived the protocol's control tests; the soak was not run on them. Nine were seen to fail tests that were
then added. One more has a test that was not tried against it: a new receiver still checks its declared size after a rerun. These remain:

- A host that is behind with its socket is called silent, not slow. Flows whose other ends are busy count against a straggler.
- A former sender keeps its source open. A member that takes on more in a reroute is not vetted at once.
- A member's own fault does not replace its blame of a peer. A restarted member forgets that its share may be a replay (two rules).

## A copy with no sender

The black-box check found reroutes in mid-flow that failed with `source_changed`, with no fault: 8 of 1,690. The former sender's last byte
had arrived and was not yet synced when the bar took its name off the flow. A copy with no name may be one that a reader had before a
restart, so it may not give way to other bytes. A flow that is whole now keeps its sender's name, and none of 3,446 failed.
