# Measuring against TCP

## The problem

The first release's gains came from the simulator and from links of 200 Mbit/s or less. Against kernel TCP at
25 Gbps it lost, and on a link with a round trip of 5 ms it used a fifth of the rate. No tool in the project could
show either. `tagflow versus` and `tagflow links` do ([method](../docs/versus-tcp.md)).

## Delay and loss

| Option | Why not, or why |
|---|---|
| `netem` | The kernel that we measure on lacks it, as many cloud kernels do. |
| The fabric | It needs no root, but it carries only Tagflow's datagrams, so TCP could not be the yardstick, and it would tie the tool to one wire format. |
| Two tap devices and a thread each way | Chosen. Cubic gets 99, 98, 95 and 94% of 1 Gbps through it at 0.1, 2, 5 and 20 ms, so it is not the limit. |

The fabric was the check on it: at 20 ms the first release got 2.8% of the link there, and 2.0% through the taps.

The wire lies after the last queue. Before it, a late wake-up of its thread, or a fall in the delay, would send a
burst into that queue, and the tool would cause the drops that it measures.

## Transfers that crawl

At 2% of the link, a transfer of 3 s would take 150. A shorter one would measure only the start. So a transfer is
judged at a time limit by the receiver's count of saved bytes, and then the faults are lifted so that it ends and
can be checked. The first version changed the round trip after a third of the *bytes*, which a crawling transfer
never reached, so `rtt-down` reported 2% without having changed anything. The change now also comes after a third
of the time limit, and the same release gets 54%.

## Is the TCP side fair?

A weak baseline would flatter us, so cubic was also timed by a second, separately written driver, in turns, on 149
stages at 25 Gbps. At first ours gave 60 to 116 ms and the other 60 to 90, with three slow runs in six against one.
The slow runs used *less* CPU, which suggested first touches of memory: we warmed a fifth more than the run's bytes,
and it 6 GB more. With that margin, four pairs gave 59 to 64 ms against 58 to 67, and 1.18 to 1.26 CPU-s/GB against
1.20 to 1.26. Other load on the machine varied too, so the cause is likely and not proved.

## Why `versus fast` gave 1.5 where another harness gave 2.2

We suspected the TCP side, which was untuned here and tuned there. That would have moved the ratio the other way. The cause was the workload. The fluid model shows it
with no machine: this is ideal fair sharing over Sincronia, on five seeds of each generator, and six of the new one.

| Workload | The other generator | Ours, now `--mix varied` | Ours, `--mix exchanges` |
|---|---|---|---|
| `fast` | 1.65 to 1.99 | 1.31 to 1.50 | 1.55 to 2.23 |
| `pod` | 1.88 to 2.32 | 1.49 to 1.90 | 2.08 to 3.02 |
| `shelf` | 2.46 to 4.13 | 1.61 to 1.82 | 2.24 to 3.69 |

The second guess was the tail of the sizes, and that was wrong too: the largest 1% of stages hold a fifth of the bytes in both. But the average byte of `shelf` was in a
stage 3.1 links wide under ours and 5.0 under the other, and the busiest link had 64% load against 77%. Fair sharing is by flow, so wide stages hurt small ones more. In the
Facebook trace the average byte is in a stage 45 links wide, of 150, and the busiest link has 1.8 times the mean load.

So the named workloads got a mix of all-to-all exchanges. We took its spreads from what we knew of the other generator, knowing that they favour any order, and did not tune them.
To keep that in view the old mix stays, and every run prints what the ideal gains on its workload.

## Do the harnesses agree?

Both ran the same files in turns, on machines of 8 cores, with eight hosts at 1 Gbps (twelve for racks). Each cell has mean stage times in ms for three workloads, the other harness's first.

| Conditions | Commit | Cubic | Tagflow |
|---|---|---|---|
| None | `2df6238` | 290, 411, 224 / 259, 391, 220 | 112, 154, 109 / 110, 154, 109 |
| None, on a second machine | `2df6238` | 290, 376, 301 / 297, 493, 220 | 115, 151, 108 / 120, 159, 110 |
| None | `770b50c` | 261, 457, 257 / 257, 389, 220 | 126, 159, 120 / 119, 163, 119 |
| None | `7aac5ff` | 253, 396, 228 / 281, 394, 238 | 167, 203, 159 / 119, 173, 130 |
| 10% load | `7aac5ff` | 17, 18, 17 / 18, 18, 15 | 19, 21, 18 / 19, 20, 18 |
| Racks | `7aac5ff` | 203, 193, 263 / 197, 171, 266 | 126, 134, 146 / 128, 133, 145 |
| Disks at half the link | `7aac5ff` | 170, 279, 161 / 173, 277, 161 | 150, 155, 104 / 172, 148, 114 |
| Stolen cores | `7aac5ff` | 297, 428, 233 / 281, 451, 287 | 160, 239, 151 / 203, 177, 150 |
| Busy cores, no priority | `7aac5ff` | 284, 456, 255 / 270, 427, 247 | 313, 285, 256 / 217, 401, 276 |
| Other traffic | `7aac5ff` | 492, 724, 395 / 568, 861, 549 | 512, 507, 608 / 394, 556, 393 |

The two ideals are within 2% on every file. Cubic agrees to within its own noise, which reaches 30%. Beside other traffic ours was slower on all three, but each harness drew that
traffic once for all three files: four draws on the last file gave 417 to 567. At `7aac5ff` small stages sometimes took half a second, more often under the other harness. That commit had the machine
nearly full in the burst. The gap was gone at `2df6238`, and we did not find which change closed it. Four hosts at 5 Gbps do not fit in 8 cores, and varied threefold under both.

### At 25 Gbps

On `fast`, the other harness gave a median gain of 1.83 on its seeds 501 to 503, and ours 1.48 on our 511 to 513. We suspected the generator, the TCP host and the
client in turn, and it was none of them. Both ran the same files on 32 Zen 3 cores, at `60e2447`. Means are in ms, the other harness's first.

| File | Cubic | Tagflow | Time stolen from Tagflow's run | Ideal |
|---|---|---|---|---|
| Its 503 | 102 / 102 | 55.5 / 56.3 | 0.6% / 1.2% | 28.2 / 28.3 |
| Our 511 | 55.9 / 56.5 | 37.2 / 41.3 | 0.2% / 2.4% | 25.9 / 26.0 |
| Its 501 | 92.7 / 85.6 | 80.5 / 48.0 | **12%** / 2.6% | 24.7 / 24.9 |
| Our 512 | 53.4 / 51.8 | 36.2 / 49.8 | 0.4% / **7.2%** | 23.5 / 23.6 |

Cubic agrees on every file, and Tagflow wherever the hypervisor left both runs alone. Its time follows the stolen time, under either harness.

The gap was the draw. Ideal Sincronia gains 1.88, 1.61 and 1.88 over ideal fair sharing on the first three seeds, and 1.50, 1.56 and 2.05 on ours. Over 30 seeds
the two generators offer the same: medians of 1.85 and 1.82, within 1.5 to 2.4. So the median of three seeds says as much of the seeds as of the system, and
a gain must be read beside the ideal's own.

## Single packets

Cubic's mean on eight hosts at 1 Gbps, from one run of each:

| Set-up | Cubic, over its time with batches |
|---|---|
| Each host's own device cuts its batches, and the receiver joins packets in its sender's interrupt work | About 12 |
| The switch's port cuts them | About 20. On four hosts for 4 s it was 1.0, so we first took this for the cure |
| The same, and nothing joins them | 1.04 |
| **The same, and a real-time thread of each host joins them** | 0.81 |

The first two made Tagflow look 16 and 45 times better than TCP. The port's queue showed thousands of packets put back, and round trips were 300 ms with reordering.
Most likely the receiving ring of 256 packets fills while the same core is still sending, and what is put back escapes the queue's limit. A ratio far above
the ideal's own gain is the sign of such a fault, which is one more reason to print it.

At 25 Gbps that sign is back. On `fast --one-by-one`, cubic took 65 ms where ideal fair sharing takes 16 (`--scale 0.4`), and at MTU 1500 it took 3,209 where that takes 8
(`--scale 0.2`). Tagflow took 23 and 103. The machine was a fifth busy under cubic, so the limit is most likely the one thread that cuts or joins a link's two million
packets a second, which a card does in hardware. Those runs show that every byte arrives, and their ratios say nothing of TCP.

## The fluid model

It was written from the rules in its page, and checked against an earlier model that is not in the repository. Mean seconds, the earlier one's in brackets:

| | Fair | Baraat | Aalo | Sincronia |
|---|---|---|---|---|
| The trace | 55.6 (55.7) | 37.2 (37.3) | 35.8 (36.2) | 21.5 (21.6) |
| One rack | 1.58 (1.58) | 0.985 (0.988) | 0.927 (0.932) | 0.557 (0.560) |

With a step at the end of every flow, the trace had not finished in ten minutes. With none sooner than 1% of the stage's time alone, it takes under one.

## Leaving nothing behind

Named namespaces and signal handlers would leak on SIGKILL and on a panic. A namespace here is only a descriptor,
children have a parent-death signal, and each directory has a shell that removes it when a pipe closes. There is no
clean-up path to get wrong.

## The wait in a real run

A real report's `longest_wait_ms` used to be the longest wait in any one host's queue, and the simulator's was the
longest gap between durable advances on any host. On one workload of 12 hosts they read 280 and 57 ms. Polling a
stage's status would give the second, but asks every member, and so adds to the control bytes that the same run
measures. The replay now reads each host's own queue in rounds, 50 ms apart. On a busy machine it got 61 to 307 ms
for that workload. We suspected the method, but a gap of 253 ms that we traced was real: a stage's last receiver was
serving another, and the stage waited for its turn. The queue's wait stays as `queue_wait_max_ms`: 261 to 275 ms
real, and 269 simulated.

## Figures of version 0.2.0

These came from a harness and a generator outside the project, on 32 Zen 5 cores. Load is 60%. Each cell has the median of three seeds, and the worst.

| Case | Cubic's mean, ms | Tagflow's mean, ms | Times sooner | p99 over cubic's | CPU over cubic's |
|---|---|---|---|---|---|
| `fast`: 4 hosts at 25 Gbps | 73 to 131 | 47 to 57 | **2.2** (1.4) | 0.63 (1.10) | 1.4 (1.7) |
| `fast --mtu 1500` | 98 to 150 | 48 to 64 | **2.0** (1.9) | 0.59 (0.62) | 1.6 (1.7) |
| `pod`: 8 hosts at 5 Gbps | 268 to 280 | 109 to 116 | **2.5** (2.4) | 0.76 (0.91) | 1.2 (1.4) |
| `shelf`: 16 hosts at 1 Gbps | 708 to 1,039 | 200 to 254 | **4.0** (3.5) | 0.51 (0.83) | 1.0 (1.1) |
| `pod --beside 0.2 --queue-ms 5` | 381 to 447 | 211 to 238 | **1.9** (1.6) | 1.12 (1.20) | 1.4 (1.5) |
| `pod --busy 32 --no-realtime` | 307 to 319 | 156 to 182 | **1.8** (1.7) | 1.07 (1.58) | 1.3 (1.5) |

Beside Tagflow, the other traffic takes 0.45 (0.54) times as long as beside cubic. At 25 Gbps the other tenants matter: three
runs of one seed gave Tagflow 47, 51 and 67 ms.

### One transfer between two machines

Three pairs of virtual machines with 4 cores, joined by tunnels, with `link.gbps` left at 25. One flow of 300 MiB and one cubic connection
with the same segment size take turns, eight times each. Both save into memory. The last flow of each set was read back.

| Pair | Cubic, Gbps | Tagflow's rate over cubic's, MTU 9000 | MTU 1500 |
|---|---|---|---|
| 1 | 1.5 to 2.1 | 1.05 | 0.92 |
| 2 | 0.6 to 0.7 | 1.05 | 1.01 |
| 3 | 0.6 to 1.1 | 0.82 | 0.81 |

The third tunnel gives a TCP connection 0.65 or 1.05 Gbps, depending on its port, and plain UDP 0.70 from any port. On these paths, far
slower than the daemons were told, 5 to 9% of the bytes are dropped and sent again.
