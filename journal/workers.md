# No late thread may stop a link

**Kept: receivers on their own sockets, and a few like workers for everything else, each with a stand-in. Control meets the
transport only through a port.**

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

## What remains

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

At 1 Gbps the daemon now uses about 40% more CPU for each byte than 0.2.0 (one pair of runs, on a loaded machine). The stand-in's naps are a seventh of
that, and control's passes most of the rest.
