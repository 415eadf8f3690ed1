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

With 8 hosts the others take on an eighth more load, which probably explains the p99. With 24 the machine's cores were full, which may hide a difference.
A pause of 3 s, taken for a death, failed no stage. Those that involved the host took 0.45 to 0.70 s, and 13 to 37 MB were stored twice.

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
