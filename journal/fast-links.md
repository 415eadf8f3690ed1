# Beating TCP on fast links

**Kept: credit over UDP, on a scale of a third of a millisecond, with any thread driving the protocol.**

| Design | Commit | Removed in |
|---|---|---|
| Credit in 42 µs quanta, one engine thread (0.1.0) | `bbe36f4` | `0a762af` |
| B: matching, with kernel TCP moving the bytes | `4f9f90d` | The merge that has it as a parent |
| C: credit with a *leader* that holds milliseconds of it, which is matching over UDP | `d13b8b9` (switches `WHOLE`, `RIVAL`, `EXCL`, `STEP`) | `a32dc65` |
| Grants that slow down when the round trip shows a queue | `d13b8b9`, `034cdc7` (switch `SLOW`) | `a32dc65`, `f023e77` |
| **A: paced credit, retuned and rebuilt** | `f023e77`, retuned in `ee1907f` | |

The switches are environment variables. A *ratio* is cubic's mean stage time over the other's.

## The problem

At 25 Gbps 0.1.0 was slower than plain TCP (ratio 0.78 on our first run), and on busy cores four times
slower. The order was right. The transport had been tuned in a simulator whose hosts are never late:

- Its window was 0.84 ms of the link whatever the round trip: 2% of a 1 Gbps link at 20 ms.
- One thread decrypted, scheduled and copied every byte, and had to wake every 42 µs.
- A late offer could park a flow for 20 s, and did so in both of our first two runs.

## The comparison

One fresh seed, one run each, on 32 cores with every byte checked. A is `ee1907f`. Its first three runs had some other
load beside them, and B's had none. With the other two seeds, A's medians were 1.9, 2.3, 2.8, 4.2, 1.9 and 2.1.

| Mean stage time in ms (CPU-s/GB) | Cubic | A | B |
|---|---|---|---|
| fast | 104 (1.5) | 45 (2.5) | **38** (2.2) |
| fast, MTU 1500 | 124 (1.7) | 52 (2.8) | **41** (2.3) |
| pod | 331 (2.3) | **119** (3.0) | 131 (3.2) |
| shelf (0.1.0: 238, and 10.1) | 814 (4.3) | **194** (5.0) | 212 (5.3) |
| pod beside other TCP | 487 (2.5) | **262** (3.5) | 294 (3.5) |
| pod on busy cores | 380 (2.0) | 185 (3.2) | **170** (2.7) |

Each was also run against 0.1.0, on different machines:

| Over 0.1.0 | A | B |
|---|---|---|
| Rack, mean | 1.01 to 1.02 | 1.04 (its first 10 s, in namespaces) |
| 40,000 small flows, rate | 1.2 | 1.36 |
| Small stage, p99 | 0.9 | 4 |

B is quicker where threads are the limit, and A where the order is.

## Why not B

B was built to win, and it is the simpler scheduler: a sender wants its
peers in order, and a receiver says *go* to one. While tuning it was ahead by 10 to 15% on busy cores and at
12.5 Gbps, with a fifth less CPU, because a lane in mid-flow depends on no other thread or host. It lost on
what is fixed, and on the floors for bad paths:

- The user-space fabric cannot drop a stream's packets or queue them, and the simulator would need a model of TCP.
- 10% loss needs BBR (0.50 s for a flow of 0.43 s; with cubic it did not end in 12 s), which an ordinary
  process may be refused. A silently shrinking MTU cost 2.4 s, against 0.2 s for A.
- Bytes in a socket's buffer cannot be reordered. The small stage's p99 was 45 ms against 11.
- `fair` and `fifo-lm` need several senders at once, and 4,000 peers need 24,000 sockets.

What B taught us is in A: staggered lanes, making up lost time, and the flow's end written beside full batches.

## Why not C

The guess was that millisecond grants are what makes B robust, and that they could be had over UDP. One
sender cannot overflow a link, so one flow may hold 2 to 8 ms of credit, to be recalled when a better coflow comes.

| Mean stage time, ms | Paced credit | Leader |
|---|---|---|
| Simulated: one 48 x 48 mesh alone (400 ms at best) | 455 | 552 to 578 |
| Simulated: pod, rack | 132, 631 | 142, 679 to 694 |
| Real: 4 hosts at 5 Gbps on 16 busy cores (cubic 130, B 71) | 84 to 86 | 83 to 88 |
| Real: 4 hosts at 12.5 Gbps (cubic 60, B 35) | 39 to 41 | 38.6 |

One sender at a time is a greedy matching, and on an even mesh its last rounds collide. Sharing by bytes left
does not have that fault. With real threads the leader only drew level, so its 150 lines went. What is left of it
is that a flow with most of the credit may run two quanta further ahead.

The first real runs had said otherwise (62 to 103 ms against 104 to 260 at 25 Gbps). That compared the leader with
quanta of 84 µs and a window of 1 ms. It was the time scale that mattered, not the matching.

## Busy cores

A toy showed what the scheduler rewards: threads with a 100 µs slice, beside one spinner for each core.

| Work, then sleep, µs | Time lost to delays past 0.5 ms |
|---|---|
| 60, 600 | 0% |
| 30, 200 | 0.4% |
| 60, 140 | 1.8% |
| 10, 20 | 28% |

A thread that sleeps longer than it works is woken at once. So each lane sleeps until its own turn, and
without real-time priority there are more lanes than the work needs. On the busy case above:

| Step | Mean, ms |
|---|---|
| 2 lanes each way, slices of 400 µs, bursts of 125 kB | 110 |
| 4 lanes | 95 |
| and bursts of 250 kB | 86 |
| and slices of 100 µs (1,000 µs gave 100) | 82 |
| 6 lanes | 80 |

With real-time priority more lanes mostly cost CPU: 3.9 s/GB with five against 3.1 with three, on a slow machine, and
4.3 with two against 3.7 with one at 5 Gbps. On a link set to 50 Gbps, though, six lanes in place of eight took both
ways at once from 27 to 22 Gbps.

Threads share the protocol under one lock instead of passing bursts to an engine. A wake-up on another core costs as
much here as sealing 100 kB, and a lane that asks for its next burst also gets the freshest order.
The kernel sorts messages and stripes of data into separate sockets at one port, by nine steps of classic BPF.

## The window

- *A mean round trip feeds on itself.* With the mean in the sender's rules, shelf went from 252 to 310 ms and control
  bytes to 2.3%, because more credit made longer queues. The least recent sample does not.
- *Slowing grants while the round trip is high* should have drained the standing queue, which adds 3 ms to every
  stage at 25 Gbps. It cost 5 to 25% in the simulator: a grant also waits in queues that are not this
  downlink's. Beside TCP it changed nothing (130 against 131 ms). The queue is still there, and is the next thing to
  attack, with one-way delay.
- Regrowth sets the share beside TCP. For 4 hosts at 5 Gbps, where cubic took 205 ms and its neighbours 143:

| Regrowth each round trip | Stages, ms | Other traffic, ms |
|---|---|---|
| 140 kB | 131 | 139 |
| **48 kB** | 139 | 114 |
| 24 kB | 148 | 100 |

## Control bytes at 100 Mbit/s

They were 1.35 to 1.58% on the rack. On the worst host half were grants, and half the cycle of offer, queued and return.

| Simulated rack, seed 2 | Control | Mean, ms |
|---|---|---|
| 0.1.0 | 1.58% | 583 |
| Two datagrams to a grant, and progress on a burst's first datagram only | 1.25% | 590 |
| A flow's last two quanta in one grant; unchanged progress left out; a flow parks only when its credit would go back | 1.03% | 595 |
| An unanswered offer counts as 3/4 of its grant, not half | 0.93% | 598 |

That held on the tuning seeds. Three others gave 1.01 to 1.05%, a mean up to 4% worse and a median 15% worse. A pacing lead of 0.5 ms
instead of 1.4, a window that does not add a short round trip, and double grants for long flows brought them to 0.94 to 0.98%,
and the median back to within 10%.

So the floor still cost the simulated rack 1 to 2.5%. At MTU 1500 it was missed, because the handle on every datagram is 0.41% by
itself. [control-bytes.md](control-bytes.md) has how both were mended. A search over 15 settings found nothing better. Counting a small
offer as small, not as half a quantum, took the p99 slowdown from 9.5 back to 7.

## The machine decides the figure at 25 Gbps

All of the tuning was on Zen 5. On `fast`, for seeds 311 to 313:

| Mean stage time, ms (CPU-s/GB) | Cubic | 0.1.0 | `f46b6af` | `a4cd56e` |
|---|---|---|---|---|
| Zen 5, Linux 7.3 | 73, 103, 131 (1.5 to 1.9) | | | 51, 47, 57 (2.5) |
| Zen 3, Linux 6.18, alternated with 0.1.0 | 115, 90, 105 (1.4 to 2.0) | 360, 158, 153 (2.8 to 6.7) | | 78, 100, 86 (3.1) |
| The same kind, alternated with `f46b6af` | | | 388, 95, 72 (3.1 to 7.0) | 107, 112, 86 (3.2 to 3.7) |

On another Zen 3 machine, seeds 321 to 323 gave cubic 89, 65 and 67 ms, `30aff91` 87, 109 and 74, and 0.1.0 156, 121 and 780. Its
cores waited up to 45 s for their host in our runs, and 206 s in the last of 0.1.0. A lane or the holder of the engine's lock that loses its
core stops the whole link, where TCP loses one connection; that is a guess at the cause, and was not traced.

The first run on the first two Zen 3 machines also paid for touching their memory. An hour and a half earlier, the Zen 5 machine had given `67c700a`
2.5, 2.8, 3.1, 2.2 and 2.3 on seed 301 of fast, MTU 1500, pod, beside and busy, at 1.7 CPU-s/GB on fast. Run again beside `a4cd56e`,
that commit was no quicker (111 and 44 ms against 67 and 47), so we put the difference down to the other tenants.

On Zen 3, AES-GCM is 24% of the data threads' time, against 7% on Zen 5. The processor has 256-bit VAES, but the library ran its
128-bit code. A library that uses those instructions is untried. More lanes are not the answer. On a calm Zen 3 machine, three gave
48, 60 and 67 ms at 3.0 CPU-s/GB, and five gave 55, 72 and 88 at 3.6. That trial was `160bf01` with `GBPS_PER_LANE` at 5.

## Wrong guesses

- *`parking_lot` yields when contended, which must be fatal on busy cores.* Making the yield a spin changed nothing.
- *A shorter timeout repairs lost tails.* At 3 ms, lapses went from 16 to 1,335 and the mean did not move.
- *Two quanta are enough to keep out under loss.* At 10% loss a flow took 2.4 to 5.1 times as long, because too often no
  later data revealed a loss. With four bursts it takes 1.3 times.
- *Smaller turns would give back the rack's 2%.* They gave nothing.
- *The sender can sort out two boots' offers, if told that one was displaced.* That message can be lost, and the
  soak stalled on 2 of 50,000 seeds. The receiver now keeps the displaced offer.

All tuning figures are single runs on half of a loaded machine, where repeats differ by 10%.

## What the constants trade, in 0.5.0

| Constant | Value | With more | With less |
|---|---|---|---|
| `WINDOW` | 8 quanta | A queue stands before the downlink | A late thread or a busy sender idles it |
| `LATE` | 0.5 ms | The same | The same |
| `LEAST_TIMEOUT` | 10 ms, or twice the more of `WINDOW` and `HOLD` | A lost tail waits longer | Credit that is only queued is granted twice |
| `GROWTH_BYTES` | 48 kB a round trip, or a quantum less 9 kB, and at least 9 kB | Other traffic gets less | A smaller share beside TCP |
