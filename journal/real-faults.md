# What real faults found

`replay --chaos` applies the simulator's fault plans to real processes, and the same checkers read
what its clients saw. I first meant to write a separate client for it. The replay already retried,
failed over and read everything back, so the faults became an injector of 150 lines beside it, and
the load under faults is the load that is measured.

Twelve seeds on 12 hosts passed at once, and proved little. Everything below needed 48 hosts.

## A run that passed, and should not have
With hosts given up after 4 s, one run had 21% loss from 34 s to 41 s. There was no verdict from 36 s
to 46 s, and then 97 stages failed naming live hosts, up to 16 s after the network healed. The
control link timed retransmitted segments, so its one timeout fed on itself (fixed in 423a031, which
a simulated seed had also called for).

The checker passed that run. It excused a lost host if the outages since the start added up to the
deadline, and in a long run they always do. I found it only by reading the outcomes beside the plan.
An outage now stops counting after two deadlines of calm, and the same history has 47 violations.
Read a passing run's outcomes, not just its verdict.

## Twenty seeds on an overloaded machine
Four failed at 62d57f3, none with a wrong byte.

- **Collapse (seeds 4 and 8).** Faults ended at 45 s, but there was almost no verdict until 140 to
  220 s. Control traffic was 3.4 and 4.5 GB, more than the workload's data, and it ended only when the
  clients gave up. So it feeds on retries: some 250 clients each repeated a submission at the next
  host every 3 s, and terms repeat themselves on a timer into reliable streams that are already
  backed up. That much is read from the code, not shown. Seed 8 passed later on a quieter machine, so
  it takes a push to start, and a pass clears nothing.
- **A refusal after an admission (seed 5).** A submission was retried across power cuts and then
  refused for a full disk, yet all 20 of its hosts still held it 110 s later. Only the check that
  hosts end up empty saw this.
- **A full disk at a first start (seed 17).** The daemon could not create its journal, and exited. It
  now waits.

## The mix of faults
Full disks fail or refuse about an eighth of the stages, since a stage on 48 hosts is wide and even a
brief full disk ends it. That is allowed, but it removes load from the run. One seed in four has the
4 s deadline, and three of the five bad runs were such seeds: with the default 60 s no fault lasts long
enough to fail a stage, and the same trouble shows only as slowness.

## What a last reading found

Two faults that no test had reached, because no test did the forbidden thing. A reload refused a host
list that removed too many hosts, but a restart took it, and could leave a coflow too few keepers to
remember its verdict. And a reload accepted a new tenant's token a moment before confining it to its
roots. Both are fixed in f6dac11.

The replay was also too lenient in three places: it excused an expired lease after long outages, a
stage with no verdict when asked again, and a submission that was never answered. 52ce287 makes each a
broken promise, and the same 20 seeds still pass.

## Earlier figures

At 0.1.0 (08e0b7a) the 20 seeds passed, each alone on 8 cores: 7,282 stages complete, 467 failed and 371 refused. During the
work on 0.2.0, on a machine overloaded four to five times, 16 passed. The other four, whose host timeout is 4 s, fell into a
storm of retries and were stopped. [collapse-at-4000-hosts.md](collapse-at-4000-hosts.md) has the cause and the fix.

A stalled sender's link passed on in 44 ms at 100 Mbps, until the longer timeout of slow links made it about 56 ms.

In one of four runs of 0.1.0, stages that did not involve four paused hosts were slower during the outage: 1.39x in the mean and
2.89x at p99. The slow stage took 3 s, which is how long the replay's client waits before it tries another host. So that client had
probably called a paused one. A killed host refuses the connection at once.

At c7f9269, on 8 cores, one of four such runs missed too: with four hosts killed, 1.20x in the mean over the whole run, and 1.59x, and 3.14x
at p99, during the outage. The other three lay between 0.57x and 1.02x. At a4cd56e all four met the target, between 0.49x and 1.09x. At 30aff91 the same
workload and fault missed again. The cause was not found.

## One flow between separate machines

This has not been repeated since. Two four-core virtual machines moved 200 or 300 MB at commit 1cc40cf, with default settings but for `link.gbps`. Tagflow is timed from
the submission to the verdict. TCP is one BBR connection of 200 MB to 1 GB, with `sendfile`, whose receiver discards the bytes.
The path is a tunnel with a round trip of about 3 ms, which carries far less than `link.gbps`, at a rate that drifts.
So this tests how Tagflow finds a slower path's rate, and not its top speed. Each cell is the median and range of three runs, in
Mbps. The target is 85%.

| MTU | `link.gbps` | Tagflow | TCP | Share |
|---|---|---|---|---|
| 9,000 | 1 | 321 (314-322) | 310 (306-327) | 104% |
| 9,000 | 3 | 321 (320-322) | The same runs | 104% |
| 9,000 | 25 | 313 (300-319) | 416 (308-425) | **75%** |
| 9,000 | 25, again | 347 (342-356) | 361 (360-361) | 96% |
| 9,000 | 25, again | 357 (347-364) | 355 (354-356) | 101% |
| 60,000 | 1 | 545 (534-547) | 586 (543-588) | 93% |
| 60,000 | 3 | 550 (508-566) | 591 (562-613) | 93% |
| 60,000 | 25 | 568 (532-576) | 601 (568-614) | 95% |

One row misses. TCP's rate rose by a third between its own runs there, and the two repeats did not show the gap. At the
larger MTU, Tagflow kept its datagrams of 8,972 bytes.

With `link.gbps = 25`, the first flow after a start put 1.72 and 1.35 times its size on the wire. Later ones put 1.02 to 1.08
times, and with 1 or 3 none put over 1.03 times.

## Faults that other shuffle services have had

Each has a test on real processes, under `crates/tagflow/tests`.

| Fault | Test |
|---|---|
| A killed worker leaves a batch uncounted, and the job succeeds | `faults::a_receiver_killed_around_its_last_sync…` |
| Stragglers of an old attempt feed its successor | `faults::a_straggler_neither_feeds…` |
| Bits flip in transit or at rest | `faults::storage::bits_flipped…` |
| A delayed write fails, and data comes back empty | `faults::storage::a_failed_sync…` |
| A full disk stops the deletions that would free it | `faults::storage::a_full_disk…` |
| One huge partition takes the server down | `faults::storage::a_flow_larger_than_memory…` |
| Flow control misjudges the memory in use | `faults::storage::many_senders…` |
| A task waits for ever behind a failed peer | `faults::a_peer_that_slows_freezes_and_dies…` |
| Dead applications leave state behind | `service::vanishing` |

## Figures of 0.3.0

### Real seeds

```sh
for seed in $(seq 201 220); do tagflow replay rack.jsonl --scale-link 0.25 --chaos $seed; done
```

[local-cluster.md](../tools/sim/src/chaos/README.md#on-real-daemons) lists the faults and the checks. Each seed ran once, alone on its machine.

| Result | |
|---|---|
| Runs with no promise broken | 20 of 20 |
| Stages complete, failed, refused | 7,129, 481, 390 |
| Read back and compared | 1,153,161 flows, 38.0 GB |
| Longest wait in a run | 0.8 to 5.4 s |

A report lists its first ten stages that failed or were refused. Of those 191, 188 met a disk that the seed had filled, and 3 a host that was out of reach for the whole timeout.
On a machine that is short of CPU these runs [do not pass](collapse-at-4000-hosts.md#with-faults-as-well).

### A dead or paused sender

```sh
cargo run --release -p tagflow-lab --example stalled_senders -- target/release/tagflow
```

The best-ranked coflow has a receiver's link, and three larger ones wait behind it. Its sender gets
SIGKILL or SIGSTOP. The time runs to the end of the first 20 ms in which the three fill 80% of the
link, so it includes those 20 ms. Each cell is the median and range of 10 runs, on a machine of 8 cores.
The tool stops if the first coflow does not have the link to itself beforehand, which often happens at 1 Gbps unless the machine is quiet.

| Link | Killed | Paused |
|---|---|---|
| 100 Mbps | 58 ms (57-60) | 58 ms (56-61) |
| 1 Gbps | 39 ms (32-68) | 33 ms (30-34) |

With a workload as a further argument, it stalls the senders of the best-ranked coflows at peak load, and compares the other stages with those of a run without faults.
Single runs of so few stages [vary widely](real-faults.md#earlier-figures). [simulated-figures.md](simulated-figures.md#dead-and-paused-senders) has that test simulated.
