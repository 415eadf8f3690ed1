# Which thread takes a short stage's turns

**Kept: a store's thread reports its own sync, and a turn that concerns only the control plane runs none of the transport. That takes a tenth of a lone stage's wake-ups and
about 4% of its time and CPU. The targets were missed: all hand-offs together are only about 6% of the CPU. A stage is bound by fetching its code,
and a build laid out by a profile, which `packaging/optimize` makes, gains more than every design of the threads.**

A lone stage of 100 kB, from two senders to two receivers, had 144 wake-ups and cost eight times the CPU of a bare program with the same hops and syncs. We took the hand-offs between a daemon's threads for the cause.
The aim was half the CPU, half the time beyond the bare program's, and a third of the wake-ups.

The designs that lost are in `73cdd255` and `6922bc8d`, with the scripts in `scripts/probe`. `9d3e850b` removes them. What stays adds 562 lines with its tests, and deletes 204.

*Shared* is four virtual Zen 4 cores beside other work, with no LTO. *Quiet* is 32 virtual EPYC cores, with fat LTO. Eight daemons ran over loopback at ordinary priority. Figures are sums over the hosts, and include the release.

## Where it goes

Every wake-up and system call of 100 stages at `afc680dd`, on Shared with a disk. Stages were 10 ms apart, so each pays for its own late acknowledgements. The trace adds about a fifth to the times.

| Thread | Woken by | Wake-ups | Then runs for, µs in all |
|---|---|---|---|
| Worker | A peer's datagram | 43 | 5,930 |
| | The store | 15 | 1,770 |
| | A timer, mostly to acknowledge | 14 | 1,670 |
| | Getting its core back | 14 | 1,440 |
| | The API; an opened source | 2; 1 | 960; 120 |
| Store | The device, in `fdatasync`; in `pwrite` | 35; 18 | 1,390; 580 |
| | A worker; a receiver | 15; 2 | 1,430; 170 |
| | A timer, another of its threads, or getting its core back | 9 | 380 |
| API | The client; a worker | 2; 2 | 540; 240 |
| Sources | A worker | 2 | 500 |
| Receiver | Data | 3 | 310 |
| Sources' syncs, and closing | A worker or a timer | 5 | 150 |

| Thread | System calls, with their µs in all |
|---|---|
| Worker | 100 `recvmmsg` (440), 83 `epoll_pwait` (970), 66 `sendmsg` (1,570), 66 `timerfd_settime` (270), 21 `futex` (240), 26 others (150) |
| Store | 41 `statx` (190), 25 `futex` (270), 18 `pwrite` (950), 18 `fdatasync` (640), 16 `write` (190) |
| Sources | 45 of 15 kinds (310) |
| API | 12 (220) |

**The time is computing.** Seven tenths of the workers' time is outside the kernel, and no timer is on the stage's path. With stores in memory and every daemon on one core, which then never idles, a stage still took 11.7 ms of CPU, for 14.3 on four.
On Quiet it takes 2.95 ms in memory and 4.21 on a disk, so the two syncs in a row are three tenths of it.

Waking a thread and being woken, for all 35 hand-offs within hosts, is about 850 of 14,000 µs in a profile. That bounds every design below.
The wake-ups have a floor too: each sync sleeps three times on this device, so 18 syncs alone pass the target of 48.

**The computing is fetching instructions.** The machines have no counters, so this rests on three probes:

| Probe, on Shared | Result |
|---|---|
| Callgrind's model of a 32 kB cache | One instruction in 25 misses it. Stages there were so slow that timers tripled the wake-ups |
| Each daemon gets a private copy of the code, so that they no longer warm a core's cache for each other | 13.5 ms of CPU, for 10.0 |
| That copy in huge pages | 12.4 ms. So the TLB is the smaller part |

Huge pages for the heap gained 2%, and a longer cache in the allocator nothing.

## The designs

Medians of 240 stages on Quiet, or 60 beside a giant, one cluster for each, in turn: ms, CPU ms and wake-ups. For `volleys`, cut to 3 s, each is one run's mean, on seeds 11, 12 and 13. A dash was not run.

| | On a disk | In memory | Beside a giant, ms | `volleys`, ms |
|---|---|---|---|---|
| As it was | 4.21; 11.5; 170 | 2.95; 8.5; 74 | 3.32 | 14.3, 13.6, 13.0 |
| *Guests*: the store's, the API's, the sources' and the receiving threads take the turn for their own news | 4.05; 11.0; 150 | 2.87; 8.3; 68 | 3.46 | –, –, 13.6 |
| A worker opens sources itself. **Unsafe**, as a bound | 4.31; 11.5; 165 | 3.03; 8.1; 68 | 3.36 | 14.6, 13.3, 13.1 |
| A pass sends and commits after it has let go of the control plane | 4.36; 11.9; 174 | 3.07; 8.7; 73 | 3.54 | 14.0, 13.8, – |
| Guests, that, and workers that send short bursts past the senders' queue | 4.27; 11.5; 153 | 2.98; 8.2; 68 | 3.46 | –, –, 12.5 |
| All workers always listen | 4.17; 12.4; 196 | 2.96; 9.6; 101 | 3.44 | 14.2, –, 13.4 |
| A worker polls for 150 µs before it sleeps | 5.00; 20.0; 166 | 3.82; 14.3; 65 | 3.32 | –, 14.0, – |

The first row is the mean of two runs on seeds 12 and 13, which differed by 2%. The machine's first two runs took 27.1 and 18.1, with 9 and 4% of the time stolen. Polling is slower because this kernel packs woken threads on cores that are already busy.

Then each kind of guest alone, on Shared. One cluster was switched every eight stages, which leaves about 2% of noise:

| Guest | CPU on a disk, ms; wake-ups | In memory |
|---|---|---|
| None | 17.25; 164 | 10.35; 68 |
| **The store's threads** | **16.70; 149** | 10.26; 67 |
| The API's thread, when it has nothing else to do | 17.72; 164 | 10.20; 68 |
| The sources' threads, which also send the first bursts | 17.13; 164 | 10.68; 70 |
| Receivers, while no stream is on | 17.38; 165 | 10.01; 65 |

A guest saves a wake-up, and brings the control plane's state to a core that lacks it, which costs about as much. Only the store's threads have enough wake-ups to show a gain.
The API's gained nothing for reads either, and would hold up every call during a long pass.

**A turn that skips the transport.** Most turns concern only the control plane, and each polled the transport three times and exchanged with it once. The transport's answers are now kept until it is next changed.
In a profile, that and three smaller cuts took about 700 of the workers' 12,000 µs. Switching most of it on and off in one cluster showed **no gain**: 17.25 ms against 17.30.
Our reading is that the first use of that code in a stage pays for the misses, whichever turn makes it.

## Not built

| Idea | Why not |
|---|---|
| A worker makes the sync itself, while another listens | It saves the other half of the store's hand-offs, about 3%. A hung disk would keep the worker, so workers would have to be replaced, and a stop could not wait for them |
| io_uring | The kernel gives each `fsync` to a thread of its own, so the hand-off stays. Containers would need a second path |
| One `sendmmsg` for a pass | A send takes 11 to 60 µs, and 2 to 5 lie between two of them |
| Never putting a timer off | Setting one takes 3 µs, and one that goes off for nothing takes 35 |

## The build

The same clusters on Quiet. The profile came from lone stages of four shapes, so it had not seen `volleys`.

| | On a disk: ms; CPU ms | In memory | `volleys`, ms (smallest quarter) |
|---|---|---|---|
| Fat LTO, as shipped | 4.21; 11.5 | 2.95; 8.5 | 14.3 (5.5), 13.6 (5.9), 13.0 (5.4) |
| Thin LTO | 4.45; 12.5 | 3.29; 9.3 | 14.4 (5.6), 14.2 (6.1), – |
| **Thin LTO with a profile** | **3.82; 10.1** | **2.67; 7.3** | **13.5 (4.8), 12.8 (5.0), 12.8 (5.1)** |
| Thin LTO, with the protocol and the daemon optimised for size | 4.99; 14.2 | 3.93; 11.0 | |

`packaging/optimize` makes such a build, and trains it on four replays of generated workloads. It has been run only with no LTO, on Shared under heavy load. There a lone stage took 15.0 ms of CPU, for 20.3 in an
incremental build, and one of 5 MB took 48 for 58. It differs from the probe in two ways: code that never ran stays as it is, where the probe made it small, and values are not profiled. With them, a daemon that was killed left counts that could not be read.

A committed profile would give `cargo build` the gain too. That was not done: it is a generated file of megabytes, and stops matching without a word whenever the compiler, the version or a dependency changes.

## What is left

1. Fewer passes and syncs. Each costs 50 to 150 µs of cold code whichever thread runs it, and only the protocol can leave one out.
2. `packaging/optimize` with fat LTO, timed at full size. If it gains as much, `packaging/build` and the container should use it.
3. Separate machines. There no other daemon warms the cache and idle cores sleep more deeply, so both a wake-up and a pass may cost more.
