# CPU on slow links and small machines

**Kept: where one thread is enough, nobody polls, the standby only watches that thread's progress, and arrivals wait for a turn that is near.**

After [the workers](workers.md) came, the rack took 16 to 38% longer than under 0.2.0 on 8 cores, and links of 1 and 5 Gbps cost 17 to 34% more CPU. The aim was to be within 5% of 0.2.0.
All figures are from one Zen 5 virtual machine of 32 cores. Each run had 8 or 12 of them to itself while the others were busy, and one build's CPU varied by up to 15% from run to run.

## Where it went

A wake-up costs the rack's daemons about 90 µs, since 48 of them on 8 cores find every cache cold. The profile is flat. Counts from 12 s of the rack, which has 205,000 bursts:

| | 0.2.0 | `64ed87a` |
|---|---|---|
| Sleeps of the threads that move bytes | 634,000 | 747,000 |
| Their `futex` calls, mostly the standby's naps | 31,000 | 170,000 |
| Receive calls | 515,000 | 780,000 |
| Syncs | 36,000 | 46,000 |
| Of their writes, those under 64 KiB | 17,000 | 26,000 |

The standby took a whole turn once for each burst's time. When it found work, both workers then watched the socket, and both woke. At 1 Gbps two bursts that came together also began
a millisecond of polling. And a small write waited only 0.3 ms for the last one, which is less than a real sync.

## Options

The first three changes (`33e5bf3`, `b2ae825`) went in together: no polling, a standby that sleeps on while the other worker keeps ending turns, and small writes that wait for twice what such a write takes.
The other two were tried apart, twice each, on 12 s of the rack and 5 s of `shelf`.

| | Rack: mean, ms | CPU-s | `shelf`: mean, ms | p99, s | CPU-s/GB |
|---|---|---|---|---|---|
| 0.2.0 | 664, 646 | 74, 68 | 221, 215 | 2.32, 2.27 | 6.9, 6.5 |
| `64ed87a`, in earlier runs | 610, 670 | 80, 83 | 218 | 2.26 | 8.8 |
| The first three, with a standby that waits for three bursts | 745, 591 | 85, 72 | 211, 213 | 2.28, 2.30 | 7.8, 7.9 |
| Arrivals wait for a turn that is half a burst away | 657, 757 | 83, 81 | 214 | 2.37 | 7.8 |
| The same, a whole burst away | 636, 616 | 80, 79 | 214, 217 | 2.37, 2.37 | 7.2, 7.5 |
| **That, and the standby waits for eight** (`8aad0c1`) | 640, 591 | 74, 72 | 215 | 2.37 | 6.8 |

A fixed pause after each turn was not built: it adds a wake-up whenever nothing comes. Waiting only for a timer that is set anyway adds none, and leaves the pace exact. It costs `shelf` 1 to 2% of its mean and 3% of its p99, and
it applies only while a link has over two quanta left, so a short stage on an idle link pays nothing.

Eight bursts is the receiver's window. The price is that a long pass of control, or a lost core, can idle a link of 1 Gbps for 4 ms. Under 0.2.0 it idled throughout. A timer that each pass of control arms for
the standby would end the first of those, for two system calls a pass.

On `pod`, a tick of 300 µs for 160, and three times the patience, stayed within the noise: 3.9 to 4.3 CPU-s/GB against 4.0 and 4.2. Neither was kept.

## An idle daemon

It woke three times a second, from 5 to 8 s after its work. That was the control links' tick, which ran until the last peer was forgotten. While every peer only lingers, the ticks now have no timer, and are
made up for at the next event (`e93ba6b`). One timer remains, to forget the peers. It falls within the benchmark's three seconds, which so reports one wake-up a second, as it does for 0.2.0.

## Against 0.2.0

`66484d8` and 0.2.0 in turn, on seeds 61 to 63, which were not tuned on. `pod` ran for 3 s and `shelf` for 5, on 12 cores, which `pod` fills.

| | 0.2.0 | Now |
|---|---|---|
| The rack on 8 cores: mean, ms | 1,260, 1,170, 1,150 | 962, 896, 693 |
| Its CPU-s | 224, 226, 240 | 215, 226, 225 |
| `shelf`: mean, ms | 155, 174, 165 | 153, 180, 166 |
| Its p99, s, of about 100 stages | 1.20, 1.95, 3.54 | 1.23, **3.15**, 3.60 |
| Its CPU-s/GB | 6.3, 5.8, 5.7 | **6.9, 7.0, 6.5** |
| `pod`: mean, ms | 248, 176, 308 | 139, 112, 130 |
| Its p99, s | 1.90, 1.25, 1.75 | **2.13**, 1.27, 1.60 |
| Its CPU-s/GB | 3.6, 3.9, 3.8 | **3.9, 4.2**, 3.9 |
| `tiny`: mean, ms | 4.7, 4.8, 4.4 | 4.1, 4.3, 4.2 |
| Its CPU-s/GB | 95, 95, 97 | 69, 73, 75 |
| Thousands of small flows a second, to disk | 22.9, 23.4, 24.9; 18.5, 18.8, 10.5 | 26.8, 24.8, 23.6; 23.8, 22.9, 20.1 |
| The same, listed | 20.6, 21.7, 27.9; 17.5, 16.7, 22.8 | **18.4**, 21.7, **18.4**; 18.5, 18.2, **16.5** |
| Listed, into memory | 12.3, 17.6, 11.4 | 34.4, 24.0 |

**The CPU of `shelf` is missed by 10 to 22%, and that of `pod` by 1 to 8%.** On half a shelf, a profile of each showed the kernel's part level, and 830 more samples in our own code, of 9,200 in all. No function has a tenth of those. The
digest, the store's bookkeeping and the allocator lead.

Small flows to disk left the cores half idle, on a disk that other programs used too. Listed ones were 15% behind in one set of three, and 4% ahead in the next, by their medians. That is not settled. The p99 of `shelf` on seed 62 was not traced.

Control on the API's thread, and first bytes without a grant, were again not built. [short-stages.md](short-stages.md) puts them at a seventh of a tiny stage together, and its client alone takes longer than TCP's whole stage.

## Writes that followed a hurried one

The store's threads were the largest part of what `shelf` had gained: it made 31,000 syncs where 0.2.0 made 9,700. Once a third of the [limit on unsynced bytes](disk-credit.md) was there, every piece was hurried until the
disk's answer came. So each good write was followed by one of a single burst. Now a hurry starts the count again (`02835b4`).

Builds ran side by side on the same cores, with five hosts each, since one build's CPU moved by 15% from one minute to the next. Seeds 62 to 64, without link-time optimisation but for 0.2.0:

| | Syncs, thousands | CPU-s/GB |
|---|---|---|
| 0.2.0 | 3.5, 3.9, 3.7 | 5.35, 5.25, 5.17 |
| `84afe14` | 9.9, 10.4, 10.8 | 6.29, 5.51, 6.00 |
| **A hurry starts the count again** | 6.4, 7.1, 7.1 | 5.83, 5.98, 5.80 |
| That, and three times the least buffer | 5.8, 6.1, 6.0 | 5.97, 5.83, 5.71 |

The gain in CPU is within that noise. With the [new cipher](sealing.md) too, at `8938774`, `shelf` cost 5.12 and 5.18 against 5.25 and 5.24, and `pod` 3.28 and 3.27 against 3.16 and 3.07.
On `pod` the store's threads are the rest, with twice as many writes, and the transport. Longer writes would make small stages wait, and were not tried.

**The p99 of `shelf` on seed 62** is the second longest of 105 stages. It is a wide stage that shares links with the longest, and it takes 3.15 s in both runs of ours and 1.84 under 0.2.0, where two other large stages
end 0.2 and 0.3 s later instead. The means are equal, and the simulator gives 2.85 s for both releases. So it is the order of two stages of like rank, and no slowing of the transport. We did not find what breaks the tie.

## The last check against 0.2.0

Seeds 901 to 903, which were not tuned on, at `271920e`. [The earlier figures](earlier-figures.md#against-020) have the method and the ratios. `pause` is from `97335bd`, crowd from `da0fd06` and the trace from `8938774`. Fleet takes hours, and was not run.

| | Cores | 0.2.0 | Now |
|---|---|---|---|
| `pod`: mean, ms; CPU-s/GB | 12 | 183, 141, 127; 3.24, 3.45, 3.55 | 103, 96, 81; **3.65**, 3.60, 3.70 |
| `shelf` | 8 | 162, 133, 128; 5.52, 5.62, 5.43 | 153, 127, 123; 5.56, 5.43, 5.44 |
| `beside` | 20 | 167, 240, 185; 4.14, 4.22, 4.06 | 172, **260, 203**; **4.82, 4.87, 4.81** |
| Its other traffic, ms | | 157, 133, 138 | 125, 122, 109 |
| `pause` | 6 | 622, 478, 289; 4.82, 4.65, 4.83 | 642, 496, 290; 4.59, 4.82, 4.33 |
| `tiny` | 6 | 8.5, 4.5, 4.4; 97, 71, 77 | 3.8, 3.6, 2.9; 61, 58, 54 |
| `idle`: mean, ms | 6 | Cubic: 17.0, 20.1, 16.6 | 16.2, 15.9, 15.8 |
| The rack, 901 and 903: mean, ms; CPU-s | 10 each | 972, 1,008; 305, 327 | 1,012, 874; 302, 320 |
| Thousands of small flows a second | 14 | 37.0, 30.2, 25.3 | 29.2, 30.0, 29.8 |
| The same, listed | 14 | 28.2, 30.0, 27.4 | **24.2, 25.0, 23.3** |
| Simulated rack, ms | | 566, 643, 553 | 570, 645, 556 |
| Simulated crowd, ms | | 1,185, 1,262, 1,244 | 1,186, 1,262, 1,244 |
| Simulated trace: mean, p99, s | | 21.83, 543 | 22.49, **628** |

**`beside` and listed flows are missed.** In `beside` we now resend 0.5% of our bytes for 1 to 1.7%, and the other traffic gains about what we lose, so part of it is a fairer share. Its slow runs are in [overdue.md](overdue.md#beside-other-traffic).
Its CPU, and the listed flows, were not traced. Those were level in one earlier pair of runs, at `8938774`.

0.2.0's first run of `tiny` had 6.5% of its time stolen. On seed 900 `tiny` was at 0.34 of cubic's speed, for 2.5 times its CPU, and the goal of 0.7 was not tried for. The rack's seed 902 filled the machine's disk under both releases.

With 50,000 live coflows on one host, `da0fd06` held 235 MiB and peaked at 239. From 15 to 75 s after a transfer, each of six daemons woke once.
