# No late thread may stop a link

**Kept: as few receivers as stay busy, on their own sockets, and a few like workers for everything else, each with a stand-in. Control meets the
transport only through a port.**

The ticks and the receivers' own sockets have since gone: [senders-and-receivers.md](senders-and-receivers.md).

| Design | Commit | Removed in |
|---|---|---|
| An engine thread, and lanes that send or receive, under one lock with control (0.2.0) | `770b50c` | `2fdfd78` |
| A: like workers that do everything in turn, receiving included, on a timer | `fe85af9` (switches `WORKERS`, `ACTIVE`, `TICK`) | `5ba0fab` |
| **B: the same workers, with receivers that the kernel wakes** | `5ba0fab` | |

Threads that share nothing but a published order were not built. See the end.

## The problem

At 25 Gbps, 0.2.0 took twice the ideal's time, and with cores taken away or busy it took two to three times TCP's. Traces showed
a convoy on the store's lock inside the engine's, control work of up to 87 ms under the lock that every burst needs, calls that
waited behind real-time lanes, and that holding any one kind of thread stopped the link.

## Commands and events

Control called 16 methods of the transport, and half of them were questions. The port queues the commands, and keeps the answers
that control needs at every step: a coflow's offered and saved bytes. The rest, such as which coflow is ahead, are asked for and
answered at the next exchange.

- *Events can cross commands.* A `Delivered` for a flow that has since been ordered again would close its source, and the flow would
  stall for 30 s. A `Saved` for a forgotten flow would count bytes that are gone. Serial numbers on both queues were the first plan. But
  the exchange holds both halves at once, so it is enough to count the queued commands for each flow, and drop its events meanwhile.
- *A discard must follow its command.* Otherwise a late piece outlives the discard, or new bytes die with the old. Only where the flow
  may come again do both have to share one hold of the latch.
- *A lock for each call* would have needed no copy of the answers. It would also have made races that the simulator cannot run.

## Design A, and why it lost

The guess was that wake-ups are the cost, and that a thread which only polls needs no logic for taking over: whoever wakes next does
all that waits. So workers woke 80 µs apart, and each received, ran control and sent.

These are single runs of seed 1 on four hosts at 25 Gbps, with memory for disks, on three Zen 3 machines of 32 virtual cores. Bytes were
not read back in them. Cubic took 73 ms at 1.46 CPU-s/GB, and 81 ms with 7.5% of each core stolen. The ideal takes 28.5 ms.

| Step | Mean, ms | Smallest quarter | CPU-s/GB | Stolen |
|---|---|---|---|---|
| 0.2.0 | 79 | 13 | 3.1 | |
| A, ten workers, sources opened on ordinary threads | 101 to 215 | 53 to 75 | 4.2 to 4.8 | 140 |
| Cached sources opened by the worker that runs control | 61, 64, 76 | 23 to 34 | 4.2 | 73 |
| The same with six workers | 48 | 9 | 3.5 | |
| Six active of eight, decrypting in place | 54 | 11 | 3.9 | |
| The same with five active | 54 | 11 | 3.5 | |
| The same, with a tick of 120 µs | 49 | 10 | 3.6 | |
| B: three receivers and three active workers | 45 | 10 | 3.1 | 56 |
| B, with stand-ins that look sooner, and reads of 64 kB | 47 | 9 | 3.1 | 55 |

- **More threads made each slower.** Four daemons had 60 real-time threads on 32 cores. Those of one priority never yield to each
  other, so a preempted holder of the latch, or the client, waited for a whole run of turns. Ten workers were worse than six by a fifth.
  Yielding between long turns took the smallest quarter from 14 to 11 ms.
- **Like threads have cold caches.** A turn that received and sent touched over 1 MB, on cores with 512 kB. Receiving and copying cost 1.15 CPU-s/GB
  in A and 0.82 in B, and sending 1.42 against 1.19.
- **The wake-ups that A saved were not the cost.** B has more of them.
- With stand-ins that looked only when their own socket was quiet, stolen cores made B resend 2.8% of its bytes. Now any thread
  reads a socket that nobody has for 0.4 ms, and 0.12% are resent.

Tried with no gain: workers that never sleep while there is work (66 ms against 62), two bursts a turn at half the ticks (62), a fourth
active worker in B (49, and a tenth more CPU), three writers in the store for five. Two receivers for three saved 9% of the CPU and cost
3 ms. Writes of 0.4 ms for 1 ms were within the noise.

## The latch

A waiter spins for 50 µs and then naps, so nobody is woken by another. With a futex, a woken waiter that has lost its core leaves the
other sleepers asleep. The first workers took the latch five times a turn, and waited 0.44 CPU-s/GB for it. With one hold, and a second small latch
for deciding how to sleep, that is 0.06 to 0.14. A hold takes 8 to 15 µs, nearly all of it cache misses: no function stands out.

## Beside very many flows

The aim is that no link with work idles for over 2 ms while a list of 40,000 flows, or a shuffle of a million, is admitted, run and
released. **It is missed, narrowly for the running list and widely for the shuffle and for releases.**

A patch that was not kept logged each long hold of the latch, with its CPU time and its parts, and each gap between the data that
the receiver took. Four senders sent the list (16 KiB a flow) or the shuffle (1 KiB) to one host over loopback, while one of them also sent it
a bulk flow. Disks were memory. Gaps at a sender were logged too, but say little, since its receiver may be serving others.

| Longest, ms, in each run | Hold, before | Hold, `ac749b2` | Gap, before | Gap, `ac749b2` |
|---|---|---|---|---|
| **8 otherwise idle virtual cores, 3 Gbps** | | | | |
| The bulk flow alone | 0.7, 1.7, 0.6 | 0.9, 4.1 | 2.8, 2.8, 1.1 | 2.7, 4.3 |
| The list, admitted and run | 8.3, 3.0, 3.6 | 2.1, 3.6 | 5.3, 1.9, 3.6 | 1.6, 3.4 |
| The list, released | 1.6, 0.6, 4.2 | 0.5, under 0.5 | 13, 11, 16 | 6, 29 |
| The shuffle, until it was stopped | 135, 218, 133 | 35, 24 | 43, 214, 30 | 25, 17 |
| **32 crowded cores, 10 Gbps** | | | | |
| The shuffle, admitted and run (22 s before, 24 after) | 108 | 14 | 95 | 7 |
| The shuffle, released | 23 | 1.1 | 251 | 251 |

Even the idle machines took cores away for milliseconds, as the first row shows. The list's two longest holds under `ac749b2` used under
0.5 ms of CPU.

Mended:

- **Tables that grow.** A hash table moves all its entries at once. The sender's flows took 3 ms at 10,000 and over 100 at 250,000,
  and the receiver's saved flows up to 210. A table now splits into 256 parts. They are uneven, since equal parts would all grow within a few holds.
- **Tables that are freed.** Closing a million saved flows took 23 ms, which control now spends outside the latch. A sender had single holds of
  40 ms that we took for freeing its emptied table. Parts now shrink as they empty, and those holds are gone.

Left at that point, in order of size, and taken up in [many-flows.md](many-flows.md):

1. **A release stops the link with no long hold.** For the million, the link twice stood for 250 ms, which is the time between a starved flow's
   turns. The likely cause is that writes wait while the store frees the coflow, so that credit is withheld for the disk. That was not traced.
2. **Outstanding credit is one list, searched for every datagram.** With flows of 1 KiB it is very long. On 32 cores that made over a thousand holds of
   1 to 2 ms. On 8 cores nearly every turn of the receiver held the latch for several ms, and **the shuffle had not ended after two minutes**, before or after.
   Keeping the list by flow gave the same traces on 40 soak seeds, and cut taking 32 datagrams from 9 ms to 0.15. But the searches for the next deadline
   and for a sender's total then chased pointers, for up to 20 and 250 ms, so it was dropped. Those two need an index as well, or the window a limit on its count of grants.
3. **A sender looks over all its flows every 10 s** for stale offers, which takes 10 to 14 ms at 250,000.
4. Handing over 64 flows can still take 1.2 ms, probably where a table splits.

Waits for the store's locks under the latch reached 1 to 2 ms only on the crowded machine. No exchange that reopens flows, and none at the start of a pass of
control, was among the long holds; these runs rerouted and repaired nothing.

## Without real-time priority

Beside 32 spinners cubic takes 103 to 112 ms.

| Step | Mean, ms |
|---|---|
| A, 19 workers, slices of 100 µs | 208 |
| Sleeping after every long turn (A; B) | 169; 165 |
| Slices of 1 ms alone (B) | 173 |
| Both (A; B) | 136 to 138; 142 |
| Both, with 28 workers and the store's threads taken in turn (A) | 170 |

That is still 0.75 of cubic's speed. In a run, about 780 holds of the latch last over 1 ms, and other threads wait 1 to 1.6 CPU-s/GB for them. Our reading of the
scheduler is that a thread which has had its share is preempted by any wake-up on its core, and then waits for a tick of 4 ms. No slice protects it.

## What remained after the first pass

Milliseconds of a mean stage under B, from a trace in the daemons:

| | Share and open | Offer to first burst | Sending | Last burst's flight | Saving | Verdict | Client and HTTP |
|---|---|---|---|---|---|---|---|
| Load 0.25 | 0.7 | 0.0 | 11.0 | 0.4 | 0.8 | 0.6 | 1.2 |
| Load 0.6, stolen cores | 1.5 | 1.4 | 44.0 | 1.2 | 2.9 | 1.5 | 2.7 |

Sending is the gap, and on Zen 3 it is CPU. A burst takes 250 µs to read, seal and send, so three workers barely fill the link, and a fourth slows the
others. Four full links need 39 cores.

| CPU-s/GB on Zen 3 | Read, seal, send | Receive, decrypt | Checksums, copy | Latch, messages, control | Store's threads, wake-ups and the rest |
|---|---|---|---|---|---|
| B | 1.19 | 0.45 | 0.39 | 0.31 | 0.8 |

Next, in order of size:

1. The store copies each byte twice where the disk is memory. Writing it once, from the receiver's cache, might save 0.3.
2. Reading sources straight into the datagrams would remove the copy that ring needs to seal, about 0.1.
3. Busy cores need a transport with no one latch. Parting sender from receiver would halve the time for which each is held. Threads that
   share nothing would end it, at the price of splitting the window and the pacer among them.

## Fresh seeds, and against 0.2.0

At `bbb677e`, on a calm Zen 3 machine, with the outside harness, seeds 501 to 503 and every byte checked:

| Case | Cubic, ms | Tagflow, ms | Gain: median (worst) | p99 over cubic's | CPU over cubic's |
|---|---|---|---|---|---|
| `fast` | 80, 78, 97 | 43, 54, 53 | 1.83 (1.44) | 0.83 | 2.09 |
| `stolen` | 87, 82, 109 | 56, 55, 59 | 1.56 (1.51) | 0.94 | 2.15 |
| `busy` | 126, 110, 122 | 41, 48, 46 | 2.62 (2.31) | 0.69 | 2.37 |
| `busy-plain` | 114, 106, 132 | 102, 121, 118 | 1.11 (0.88) | 1.46 | 2.54 |
| `fast-light` | 15.2, 17.2, 16.2 | 12.8, 14.2, 15.3 | 1.19 (1.06) | 0.83 | 2.54 |

`fast` is still 1.8 times the ideal. The first two runs of cubic on every fresh machine took 14 and 1.5 times as long as its later ones, so a comparison
that discards only one run flatters Tagflow. At MTU 1500, one run of seed 1 at `5ba0fab` gave 57 ms against 83.

One run each of seed 7 at `44b3b3b`, 0.2.0 first:

| Mean, ms (CPU-s/GB) | 0.2.0 | Now |
|---|---|---|
| `pod` | 93 (3.7) | 92 (4.2) |
| `shelf` | 192 (5.7) | 191 (7.8) |
| `beside` | 171 (4.3) | **210** (5.0) |
| `pod` on busy cores, no real-time priority | 322 (4.7), with 7% stolen | 119 (5.5) |
| `idle` (cubic 15.7) | 15.9 (9.5) | 15.5 (12.1) |
| `tiny` (cubic 1.06) | 3.2 | 3.0 |
| Small flows a second; the same listed | 9,300; 10,900 | 40,900; 26,800 |
| One way, both ways, from cold sources, in Gbps | 35, 23, 22 | 44, 32, 21 |

Slow links cost 10 to 40% more CPU. The causes of that, and of the loss in `beside`, were not isolated: the controller and the store changed too.

## A second pass over the cost of a byte

The CPU floor of twice cubic's was missed at 2.09, and MTU 1500 was slow. All figures are single runs of seed 1 on Zen 3, traced, with no read-back. Two such machines
differ by up to 15% with one build, so only rows of one table, which share a machine, can be compared.

**Where it goes.** Workers had 45% of the CPU, receivers 29% and the store 26%. The largest parts were the kernel's copy into a packet (6.7%), its copy into tmpfs (6.3),
encrypting (6.3), decrypting (5.0), the copies out of a packet (4.6) and out of the page cache (4.2), and the lock of a queue discipline (3.0). In a tiny program, reading costs 0.07 s/GB and
sending 0.2, so with 0.25 for sealing a burst should cost 0.52. It costs 1.05. The rest is the test bed's bridge, filters and queues, at about 30 µs for each send, and a send cannot pass 64 kB.

| `fast` | Mean, ms | CPU-s/GB | Of it, sending | Receiving |
|---|---|---|---|---|
| Before (on another machine) | 48.0 | 3.11 | 1.13 | 0.42 |
| Four sends sealed before any leaves | 47.7 | 3.10 | 1.11 | 0.42 |
| Only whole cache lines: datagrams of 8,960 bytes, aligned buffers | 44.3 | 3.01 | 1.08 | 0.39 |
| Both | 43.5, 42.4 | 2.97, 2.90 | 1.08 | 0.41 |
| **Whole lines, and two sends at a time** (`c68b4ed`) | 43.5 | 2.92 | 1.05 | 0.39 |

The guess was that a receiver's wake-up for each send was the cost. Grouping alone gained nothing, though it saved a quarter in the tiny program. Alignment was an afterthought,
prompted by MTU 1500 once costing less than 9000: 1,472 is a multiple of 64.

**The fourth sender.** A burst takes 250 µs of CPU and 80 µs of the link, so three workers top out at 70 to 90% of it, at light load too. A fourth now joins only while a burst is two ticks
overdue (`4556b98`). That took `fast` from 44.0 to 41.0 ms, and MTU 1500 from about 49 to 46. It costs 5% more CPU (2.98 to 3.13), all inside the sends, presumably on the
queues' locks. So it trades the CPU floor for the mean, which is what the product is for.

No gain, or a loss:

| Tried | Result |
|---|---|
| Five senders, a tick of 60 µs | Level, at 12% more CPU |
| A window of 12 quanta and a longer lead | Worse, with drops |
| Grants two quanta ahead | Level at light load |
| Two receivers | 5 to 10% less CPU, but the window fills, and the last burst takes 1.4 ms for 0.6 |
| Two or three successive bursts to one receiver; receivers that nap on a timer; one receiver alone keeping the timer | Level or worse |
| Mapping 4 MB of a source at a time (tiny program) | 0.12 s/GB against 0.08 |

Not built: reading straight into the datagrams, which the tiny program puts at 0.04 s/GB where ring seals. With receivers that write to the store themselves
([store-threads.md](store-threads.md)) and more of them, that might reach the floor.

**Busy cores with no priority.** A log of context switches showed that the spinners are not what preempts us. Of about 8,500 stalls over 1 ms in 3 s, all but a few hundred began with another of the daemons' own
threads waking on that core. The victim then waits for the next tick. Most of those wake-ups were waiters for a latch, napping 50 µs at a time. Cubic took 118 ms.

| `busy-plain` | Mean, ms |
|---|---|
| Before | 102, 91 |
| **Naps of 300 µs at a latch** (kept, as naps that double up to 400) | 86 |
| **Standbys that look after 1 ms, for 0.4** (kept) | 84 |
| Workers, receivers and the store on separate sets of cores | 92, 90. They preempt their own kind instead |
| Sleeping for 1.5 times as long as a turn ran, to be eligible on waking | 156 |
| A tick of 160 µs; half the threads | 177; 168. Each turn sends one burst, so the tick caps the rate |
| A window of 24 quanta; slices of 2.5 ms; 16 receivers | 117; 111; 118 |

On later machines a shorter tick with 16 workers, and naps that skip the line when behind, stayed within the spread, which is 78 to 118 ms for one build.
One daemon on a host could give each thread a core of its own, and end this. Four on one machine cannot, so it was not measured.

## A third pass: fewer and busier threads

The CPU floor was still missed, at 2.07. These are runs of `fast` for 4 s on 32 Zen 3 cores, with switches in one binary and no read-back. Each row compares runs on one machine, a minute
apart. One build's CPU varies by 3% there, and cubic took 1.32 to 1.51 CPU-s/GB.

| Change, by itself | CPU-s/GB, before and after | Mean, ms | |
|---|---|---|---|
| Sources read straight into the datagrams | 3.14 to 3.01 | 43.0 to 41.0 | Kept, `5699dd5` |
| [AEGIS for AES-GCM](sealing.md) | 3.16 to 3.04 | 42.7 to 42.5 | Kept, `7f8f535` |
| Two receivers for three | 3.06 to 2.77 | 43.6 to 37.8 | `271920e` |
| **One receiver for two, with workers taking its backlog** | 2.91 to 2.50 | 38.7 to 37.3 | Kept, `c690bed` |
| The same, helped after 0.8 ms for 2 | 2.51 to 2.61 | 35.6 to 34.7 | |
| Bursts of 500 kB for 250, in quanta of 1 MB | 3.06 to 2.84 | 43.6 to 43.3 | |
| Bursts and quanta of 500 kB | 2.97 to 2.72 | 40.6 to 41.5 | See below |
| Bursts and quanta of 750 kB | 2.91 to 2.64 | 38.7 to 39.2 | |
| Two bursts a turn, at half the ticks | 2.91 to 2.72 | 38.7 to 38.8 | |
| Every send padded to whole cache lines | 2.91 to 2.88 | 41.1 to 40.1 | |
| Three writers for five; batches of 192 kB for 320; four sends sealed at once; fat link-time optimisation | Within 3% | Level | Only the smaller batches are kept |

**We had sized the receivers so that none would be full, and that was the mistake.** Three slept 5,000 times for each GB, two 2,300 times, and one 450. Sleeping and waking are under 5% of the samples, so
most of the gain is elsewhere. Our guess is that a thread which never sleeps keeps its core and its cache, and leaves more cores whole for the others. A receiver that cannot empty its socket for 2 ms now
calls the workers, which read it beside it. With packets sent one by one, two receivers and that help were as fast as three without it. The machines granted 4 MB a socket, so
one socket also cut the window from 6 MB to 4, and we did not part the two effects.

**Quanta of 500 kB broke the protocol's margins.** They were about to be kept when `scripts/holds.py` showed one flow at 25 Gbps falling from 98% of a 5 ms path to 59%. A pinned mean in racks rose by 7%. The margins count
quanta, and assume that one lasts about as long as a grant's lead. We did not trace which one failed. Larger bursts within today's quantum are the next thing to try: they saved 7 to 9% with two receivers, and were not run with one.

**Alignment is not why copies are slow.** The kernel's copy into a packet takes 7.5% of the samples on Zen 3, and 0.7% on Zen 5. We guessed that one short send misaligns all later ones. But on Zen 3 `rep movsb` runs at
0.02 s/GB at any alignment, unless its target is just ahead of its source within a page, and padding gained nothing. The pages were last read by another core.

What is left, in percent of the samples with two receivers: the kernel's four copies 25, tmpfs's pages 13, the test bed's bridge and queues 17, sealing 6, checksums and the copy into the log 7. Cubic pays two of
the copies, the pages and the test bed. The mean is 8 to 12 ms over the ideal's, and fell by far less than the CPU did. The smallest quarter of the stages takes 6 ms where the ideal takes 1, because each hop of the
admission and the verdict waits in a queue of data. The largest take 12% longer than in the ideal, when four full links need every core.
