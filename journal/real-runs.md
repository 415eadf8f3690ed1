# Real runs: choices, mistakes and earlier figures

Today's figures are in [scale.md](../docs/performance/scale.md#real-runs) and [faults.md](../docs/performance/faults.md#a-rack-is-cut-off).

## How far to scale the links at 4,000 hosts

Scaling shrinks flows but not their offers, grants and handshakes, so the least scaling that the machines can carry
is the most faithful. We rehearsed on four machines, and watched their CPU in the burst.

| Hosts | On a machine | Link scale | Mean over ideal Sincronia | Busiest machine | Commit |
|---|---|---|---|---|---|
| 500 | 125 | 0.0002 | 1.16 | 80% or more | 67c700a |
| 264 | 66 | 0.0006 | 1.05 | 75% | 098be79 |
| 4,000 | 66 | 0.0002 | 1.24 | 71% | 6e6da9f |
| 4,000 | 66 | 0.0004 | 1.16 | 84% | 6e6da9f |

0.0006 left too little room for the slowest of 61 machines, so both policies ran at 0.0002, as 0.1.0 had. That gave a gain of
4.20. We then ran 0.0004 once, hoping for 4.5, and got 4.49. No other run was made at this size, and none failed.

## Changing racks

**The first try measured the test machines.** `tagflow init` turns `link.realtime` on, and we left it so with up to 120 daemons
on 8 cores. The machines' network is a tunnel in user space, which those threads starved. After 240 hosts were added, one
machine passed 3,700 datagrams a second and dropped 85,000, hosts had up to 300 silent peers, and `reload --wait` had not returned after 200 s.
Removing a rack had already slowed stages for a minute. We first suspected a storm of handovers. But with the running
daemons put back to normal priority the tunnel passed 100,000 a second, and most silent peers were back within 12 s.
The configuration's manual already says to turn it off where daemons share a machine.

**The second try found two bugs** (6e6da9f). A rack was started 90 s before any old host listed it, and half the old hosts got the
list 90 s later still. 61 coflows failed with `host_lost`, naming live hosts. The earlier tests had lists that disagreed for seconds.

| Coflows | Cause | Rule since c29289e |
|---|---|---|
| 58 | Time on a detour counts as a cut. A datagram between hosts that do not list each other reset the count, but a sender probes only every 30 s, and skips a probe if another receiver took bytes. | The path remembers that it awaits a list, and does not count. |
| 3 | A new host had found every old one silent for 90 s. Once let in, it failed coflows after 10 s, before its rationed detours had reached the hosts that still lacked the list. | When a peer answers that never had, and 16 or more are in that state, their silences start again. This happens once in a boot. |

Our first fix for the second started silences again at the first datagram of a boot. It passed a test with one new host, and would
not have helped a rack, whose hosts hear each other from the start. Doing it whenever any silent peer returns would let one flapping
host put off a dead one's verdict for ever.

**Left as it is.** A removed rack counts as down under the previous list for the retention time, so a second rack's death in
that hour holds up some bystanders. Dropping the old list sooner needs every host to know that every other has finished its
handover, and nothing tells it so.

## Which commit gave what

| Runs | Commit |
|---|---|
| The rack workload under 0.2.0, and the cut with seed 14 | c7f9269 |
| The changes of racks | c29289e |
| 4,000 hosts | 6e6da9f |
| 500 hosts, and the other cuts | 67c700a |

Two figures look worse than earlier ones, on other seeds, and we have not looked for the causes. With an oversubscribed core 23% of the bytes
are sent again, against about 6% in 0.1.0, at the same gain; the limits on lossy paths changed after that run, by a4cd56e. The rack's longest wait in a queue is 1.0 s on four machines, against 0.3 s on one.
The trace, the 40 killed hosts and the 1,000 hosts on one machine have not been run for real since 0.1.0.

## 4,000 hosts under 0.3.0

The threads, the controller, the keepers and the handshake had all changed, and one run costs over 100 core-hours. So we rehearsed with 66 hosts on each of four machines, where the means were
level (5.11 and 5.16 s, against 5.19 for 0.2.0). We also simulated the scaled run itself, datagram by datagram, to look for work that grows with the peers: 5.60 s against 5.57.

The workload is that of 0.2.0's run, from a generator outside the project, so that the two compare. Ideal fair sharing takes 24.3 s on it and Sincronia 4.69, a gain of 5.2. On
`tagflow generate fleet`, whose busiest hosts are less busy, Sincronia gains 4.4 to 4.7, so the same daemons would show about 3.6. One run was made, at 7d55dd1.

| | 0.2.0 | 0.3.0 |
|---|---|---|
| Mean, and gain | 5.80 s, 4.20 | **5.89 s, 4.13** |
| Median, p99, largest 1% | 1.19, 91, 138 s | 1.18, 93, 141 s |
| CPU for each host, mean and most | 6.7, 15.5 s | 12.6, 29.9 s |
| Peak memory, mean and most | 21.7, 25.9 MiB | 26.1, 37.6 MiB |
| Most threads, and open files | 11, 24 | 18, 31 |
| Control bytes for each host, and the worst link's share | 2.8 MB, 11% | 2.9 MB, **49%** |
| The busiest machine | 71% | 90% |

All 5,039 stages completed, and all 20.8 million flows were read back and were right. The machines were not the same ones, and the rehearsals showed only 3 to 9% more CPU, so
we do not know how much of the rise is the code's. Nor did we find what took half of one link for 10 s: the median machine's worst link had 9%, and five had over 15%.

### The rack, and CPU on slow links

The three releases took turns on 32 Zen 3 cores, on `generate rack --stages 300 --seconds 30`. Cells have the mean in ms and the daemons' CPU-seconds.

| Seed | 99c106d | 0.2.0 | dcde2a1 |
|---|---|---|---|
| 70 | 631, 200 | 570, 186 | 568, 232 |
| 71 | 815, 202 | 617, 167 | 611, 225 |
| 72 | 948, 223 | 501, 194 | 501, 242 |

The means are level with 0.2.0's, for a quarter to a third more CPU. On 8 cores, which the rack fills, that made the mean 16 to 38% longer (834afa4). Half of the extra was the store's threads. We blamed
the rest on the standby worker, which woke about once for each burst. Without it the wake-ups fell to those of 0.2.0, and the CPU did not. The profile has no hot spot.

A rack's cut also cost bystanders 1.55 times their mean at 026d1ec, in the half minute after it healed, with 12,000 drops. With the one controller there were 400, and 1.01 and 1.09 on two sets of machines.

## Figures of version 0.2.0

### 4,000 hosts

| Policy | Links | Moved | Mean | Gain | Median | p99 | Largest 1% | p99 slowdown |
|---|---|---|---|---|---|---|---|---|
| `fair` | 5 Mbit/s | 263 GB | 27.58 s | | 12.2 s | 199 s | 184 s | 441 |
| `fifo-tiers` | 5 Mbit/s | 263 GB | **5.80 s** | **4.20** | 1.19 s | 91 s | 138 s | 27 |
| `fifo-tiers` | 10 Mbit/s | 525 GB | 5.42 s | 4.49 | 0.94 s | 85 s | 136 s | 15 |
| Ideal fair | any | | 24.35 s | | 9.9 s | 192 s | 168 s | 210 |
| Ideal Sincronia | any | | 4.69 s | 5.19 | 0.72 s | 78 s | 118 s | 2.9 |


### Changes of racks

One cluster, made with `tagflow init` and with `link.realtime` off, goes through all the changes below in 18 minutes, by the steps in
[operating.md](../docs/operating.md#maintain). It starts with 240 hosts and has 480 at most. `scripts/steady_load.py` (see its `--help`) runs on each machine, for about
35 stages a second in all. Each stage is read back, held for 30 s, and then checked and read again. Of 36,961 stages none gave a wrong byte or
a second verdict.

**Every stage with no host in the changed rack completed.** The tables give the times of those that began during each change.
With no change under way, p99 is 1.7 s and the longest 3.4 s.

| Change, in the right order | Stages | p99 | Longest | `reload --wait` | Stages with a host in the rack |
|---|---|---|---|---|---|
| Drain and remove 40 live hosts | 3,090 | 2.8 s | 6.8 s | 18 s | All complete |
| Kill 40, and remove them 20 s later | 2,971 | 19 s | 26 s | 20 s | Those that still needed a killed host are lost |
| Kill 40, and replace them 20 s later | 2,746 | 25 s | 28 s | 11 s | The same. Later ones all complete |
| Add 240 to 160 | 2,373 | 25 s | 30 s | 28 s | Counted here too |

Both kills came within minutes of a removal. Removed hosts count as down for an hour, so two of five or six racks were out, and coflows
with three keepers in those waited for the operator. Adding 240 took up to 98% of the CPU for 20 s, with up to 120 daemons on a machine.

| Mistake | Stages | p99 | Longest | Stages with a host in the rack |
|---|---|---|---|---|
| 40 new hosts start and get work 90 s before half the cluster lists them, and 180 s before the rest | 5,393 | 3.4 s | 11 s | All 1,537 that were admitted wait and complete. 1,256 are refused by hosts that lack the list |
| 40 new hosts are listed 90 s before they start | 4,492 | 3.9 s | 9.1 s | Counted here too. They get work once started |
| A dead rack's replacement starts and gets work 90 s before the list is rolled out | 3,594 | 5.6 s | 8.6 s | 1,227 complete, and **370 fail** with `host_lost` |
| 40 live hosts are taken off the list with no drain, and stopped 90 s later | 4,182 | 1.5 s | 3.6 s | **2 fail** with `host_lost`. 135 more have a receiver there, and cannot be ended, read or released through it |

The last two mistakes cost coflows. In the first, the numbers still stand for the dead machines, and the failures name those. In the second
they name running hosts that the cluster no longer accepts.

## Figures of version 0.1.0

Gain is over ideal fair sharing, or under faults over the `fair` run in the same row.

| Run | `fair` | `fifo-lm` | `fifo-tiers` | Gain |
|---|---|---|---|---|
| Rack, seed 1, one machine of 32 cores | 1.743 s | 1.097 s | 0.627 s | 2.52 |
| The same on four machines | 1.79 s | | 0.654 s | |
| With 1% loss | 1.98 s | 1.38 s | 0.692 s | 2.9 |
| With disks at half the link's rate | 8.77 s | 5.03 s | 2.09 s | 4.2 |
| With racks of 12, oversubscribed 4:1 | 14.8 s | 9.19 s | 3.65 s | 4.1 |
| The Facebook trace, time scaled by 0.1 and links by 0.02 | 5.75 s | | 2.41 s | 2.31 |
| Fleet, seed 1, 4,000 hosts, links scaled by 0.0002 | | | 7.71 s | 3.2 |
| The same, with 40 hosts killed in the burst for 10 s | | | 8.14 s | 3.0 |

At 4,000 hosts control was 9% of all bytes and 26% of the worst link, and a host sent 6.7 MB of it and used 9.5 s of CPU.
At 500, 1,000 and 2,000 hosts the means were 6.41, 7.64 and 7.44 s. One machine of 32 cores ran 1,000 hosts at 3 Mbit/s,
none over 13 MiB. [collapse-at-4000-hosts.md](collapse-at-4000-hosts.md) has the runs that failed.

## Other runs of 0.3.0

### Rack

48 hosts at 100 Mbit/s and 50% load, unscaled, on one machine of 32 cores (Zen 3). No default was chosen on these seeds.

    tagflow generate rack --seed 70 --stages 300 --seconds 30 > rack.jsonl
    tagflow replay rack.jsonl

| Seed | Mean | Gain | Ideal Sincronia | Its gain | p99 | Longest wait | Control, worst link |
|---|---|---|---|---|---|---|---|
| 70 | **568 ms** | **2.6** | 505 ms | 2.9 | 7.8 s | 312 ms | 0.77% |
| 71 | **611 ms** | **2.6** | 558 ms | 2.8 | 12.0 s | 209 ms | 0.72% |
| 72 | **501 ms** | **2.4** | 445 ms | 2.7 | 7.2 s | 258 ms | 0.74% |

The daemons use about 230 CPU-seconds, most of them in the burst, and the fabric more besides. On 8 cores the machine sets the pace, so use `--scale-link`, which leaves the ideal
figures as they are.

### Policies, loss, slow disks and an oversubscribed core

One machine of 8 cores (Zen 5), with links of 25 Mbit/s. Here gain is over the `fair` run in the same row, and the last column is for `fifo-tiers`.

    tagflow generate rack --seed 61 > rack.jsonl
    tagflow replay rack.jsonl --scale-link 0.25 --policy fair,fifo-tiers FLAGS

| Condition | Flags | `fair` | `fifo-tiers` | Gain | Bytes sent again |
|---|---|---|---|---|---|
| None | | 1.45 s | 0.548 s | 2.6 | 0.01% |
| 1% of datagrams lost | `--loss 1%` | 1.67 s | 0.680 s | 2.5 | 2.3% |
| Disks at half the link's rate | `--disk-gbps 0.0125` | 6.55 s | 1.78 s | 3.7 | 0.00% |
| Racks of 12, oversubscribed 4:1 | `--rack-hosts 12` | 10.8 s | 2.44 s | 4.4 | 1.8% |

In the first row `fifo-lm` takes 0.897 s, and the ideals of fair sharing, Baraat and Sincronia 1.41, 0.767 and 0.447 s. In the last two rows the offered load is at or above what
the disks or the core can take, so a backlog builds under any policy.

### Hundreds and thousands of hosts

Fleet's stages, at its rate for each host, on 264 hosts: 165 stages, 648,000 flows and 8.7 GB. Links and bytes are scaled to 5 Mbit/s, and time
is not. Four machines of 8 cores (Zen 5) each run 66 hosts and their part of the fabric. They are joined by tunnels that use those cores.

    tagflow generate fleet --seed 7 --hosts 264 --stages 165 --seconds 150 > fleet.jsonl
    tagflow replay fleet.jsonl --scale-link 0.0002 --fabric-threads 4 --machines ... --machine N --start-at T --json partN.json
    tagflow compare --merge part*.json

| | Mean | Gain | Median | p99 | Largest 1% | p99 slowdown |
|---|---|---|---|---|---|---|
| `fifo-tiers` | **5.16 s** | **2.25** | 1.28 s | 43 s | 73 s | 23 |
| Ideal fair | 11.61 s | | 4.71 s | 58 s | 75 s | 59 |
| Ideal Sincronia | 4.57 s | 2.54 | 0.99 s | 41 s | 72 s | 3.0 |

| For each host | Mean | Most |
|---|---|---|
| Peak memory, MiB | 18.5 | 24.5 |
| CPU, seconds | 5.4 | 10.0 |
| Threads; open files and sockets | | 15; 30 |
| Control bytes sent, MB; their share of the link | 1.1 | 6.6% |

Scaling costs gain. At 5 Mbit/s the average flow has 13 kB and a datagram takes 14 ms, while offers, grants and handshakes
keep their size. A session with a peer is a pair of keys, and holds no socket.

All 4,000 hosts take 61 such machines, and fill up to 90% of the busiest one. [The journal](real-runs.md#4000-hosts-under-030) has that run, whose workload came from
another generator. [faults.md](../docs/performance/faults.md#overload) shows what happens when CPU runs out. On many machines the report's `longest_wait_ms` overstates the wait, since each sees a stage advance
only on its own hosts.

## Racks in 0.3.0

### A rack is cut off at peak load

320 hosts in eight racks run 4,000 stages in 80 s, at 40% load. At the end of the densest twentieth of the arrivals, the fabric
stops passing anything to or from the last rack. The same workload also runs with no fault.

    tagflow generate --seed 11 --hosts 320 --link-gbps 0.01 --stages 4000 --seconds 80 --load 0.4 --width 12 > w.jsonl
    tagflow replay w.jsonl --rack-hosts 40 --oversubscription 1 --fabric-threads 4 --machines ... [--cut-rack-at-peak 30]
    scripts/rack_cut.py w.jsonl calm.json cut.json

A stage is a *bystander* if it has no sender or receiver in the rack, which holds for 37% of them. Its keepers may be there.
The table counts every bystander that is under way at any moment of the outage, for its whole time. Which those are is taken from the run
without the fault, so that the cut has no say in it.

| Seed | Cut for | Bystanders | Complete | Mean without, with | Ratio | p99 without, with | Ratio |
|---|---|---|---|---|---|---|---|
| 11 | 30 s | 621 | All | 1.59, 1.54 s | 0.96 | 12.9, 12.7 s | 0.99 |
| 11 | 75 s | 1,255 | All | 1.51, 1.43 s | 0.95 | 12.9, 11.3 s | 0.88 |

Ratios below 1 are possible because the rack's flows no longer compete. Over the whole run, with the backlog that the rack brings
back, bystanders' means are 1.01 and 0.95 times those without a fault, and their p99s 1.07 and 0.93. That backlog nearly fills these machines, and on slower ones it costs bystanders more.

After a cut of 30 s the stages with a host in the rack all complete too. A cut of 75 s outlasts the host timeout, and 1,066 of those 2,529 fail with `host_lost`.

### Racks are removed, replaced and added

To try the steps of [operating.md](../docs/operating.md#maintain) under load, make a cluster with `tagflow init` and run `scripts/steady_load.py` on each machine
(see its `--help`). It reads each stage back, holds it, and then checks and reads it again. Turn `link.realtime` off where daemons share a machine.

A stage with no host in the changed rack completes, but may wait. Removed hosts count as down for an hour or more, so after a second rack's death in that time, coflows with three
keepers in the two wait for the operator. Adding many hosts at once costs a burst of CPU for the handover.
