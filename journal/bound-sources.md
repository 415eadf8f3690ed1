# Answering a call only when its sources are bound

**Kept: a call succeeds only when the chosen log has a sum of each source that it names, or the manifest alone binds the source. No file is dated against its call, and no digest races an answer.**

## The problem

[0.6.0](bytes-of-the-call.md) answered a call within 1.5 s whatever its senders were doing. A sender that had missed it then had to guess, from file times, mounts and clocks, whether a file still had the call's bytes.
The guess failed both ways. Four scripts completed coflows with later bytes. And with a sender away for 4 s, 157 of 374 sound coflows failed, where 0.5.0 failed none of 382. Every source was also read twice.

A prompt success, no false failure and only the call's bytes cannot all hold while a sender is silent. 0.5.0 gave up the third, and 0.6.0 the second. This gives up the first.

## The rule

While the log has no sum of a source, nobody has had a success, so the file is still the call's. A sender therefore never needs to know whether its call still waits. It takes a file with a writer whenever it gets to it, and a restart or a takeover changes nothing.

`steward/unbound.rs` works out what is unbound from the chosen log alone, and only when an answer depends on it. A caller that gets its verdict first costs nothing: no second read, no message and no entry.

| Option | Why not, or why |
|---|---|
| More dating | Three rounds of it had not converged |
| `await_senders` as the default | It held up admission, so a status or a reroute gave `not_found` beside a dead sender |
| A held read lease | A paused daemon blocked the producer's `open` for 47 s, and the lease dies with the daemon |
| Sum whatever has waited a second | In `fleet`, 97% of the bytes are in stages that last longer |
| 202 for every caller with `until=trouble` | Programs of 0.6.0 take any success as leave to rewrite their files |
| **Admit at once, and hold only the answer** | Chosen |

## Choices within it

- **The opt-in waits for no sums at all.** We first meant `allow_unbound` only to end the wait for a silent sender. But an open coflow's batches have no `wait_ms`, so they would always have been read twice.
- **A sender tells a batch's sums together,** since no answer can use some of them. A submission's write waits up to 20 ms for them, so a short stage still takes one.
- **Receivers stand in for a sender that dies after its last byte.** Nothing else waits for such a sender, so it would never be blamed, and the call would wait for ever. The steward adds up their digests instead.
- **The steward, too, holds a source to its first sum.** A sender whose sum was taken from its receivers does not know it. A verdict or a batch's saving also compares the receivers' sums with the first.
- **Each entry says whether its call waited.** An older release answered without sums, and restored keepers may have lost some. A source of either kind with no sum fails, and says why.
- **A sender asks how old its call is** when its files [may have lost pages](lost-pages-by-inference.md), and counts back from its question, so a delay only makes it stricter.

For that last, the plan was that a new steward excuses nothing. But a sender that is killed is often the steward as well, and a group's move ends a term with no fault at all. So a later steward goes by the date in the entry, [if its clock has run ever since](lost-pages-by-inference.md#two-times-that-were-inferred).
We also thought of carrying the call's age in the front's repeat, on steady clocks alone. That fails just when the front is the host that died.

## What the tests found

The soak rewrites most sources as soon as their calls succeed, wipes senders in that moment, and has files lose pages while a call waits. It caught each of three mutations, in so many of 100 seeds:

| Mutation | Seeds in which a reader got later bytes |
|---|---|
| The last sum wins | 53 |
| An answer before the write is chosen | 1 |
| A late opening is excused | 5 |

With none, no reader did in 1,000 seeds. A tester with real daemons still found two ways, both about which sources a success speaks for:

- `ready` was answered by a sender that had yet to hear of the batch. It now first has a steward's answer, which follows that steward's shares in one stream.
- A reroute that was repeated under another number moved nothing, and so waited for nothing. It now waits for what the first one does.

## What it costs

A plain call that names a dead sender now waits until that returns, is rerouted or is lost. One with no `wait_ms` lasts until its sources are summed or saved, with no cap. A waiting batch holds one of its coflow's 128 turns at its host for 400 ms, so a burst of over 256 that name a dead sender can still get some refused for a moment. With 100 ms a flood of batches got no refusal, and its calls took 1.6 s for 0.7.

Control bytes on the worst link, simulated, with callers that do not wait for their verdicts. The old simulator never summed a quiet source, so it understates 0.6.0.

| Workload | 0.6.0 | Now |
|---|---|---|
| One batch of 960 sources and 48 receivers, at 100 Mbit/s | 0.78% | 0.83% |
| One batch of 10,000 sources and 4 receivers, at 1 Gbps | 0.30% | 0.41% |
| `rack`, seed 11 | 0.82% | 0.84% |
| `rack`, seed 1, in 4 batches a stage, at an MTU of 1,500 | 1.03% | 1.11% |
| The same in up to 48 batches, with large datagrams | 1.35% | 1.41% |

The last two were over 1% before, as the known issues say of dense open stages.

The protocol gained 1,240 lines and lost 1,570, and the HTTP API gained 230 and lost 80.

## The main job

Release builds of 495d06da and ec521dc6 ran in turn on one virtual machine of 32 EPYC cores, once on each of three new seeds, with every byte checked. TCP is the pooled one, run just before each. The callers wait for their verdicts, and declare nothing.
ec521dc6 has this rule, the roster of disks and the leases' permits, but not the settling of verdicts.

| Case | Seed | Mean, ms: 0.6.0 | Now | TCP beside each | p99, ms: 0.6.0 | Now | CPU-s/GB: 0.6.0 | Now | Stolen: 0.6.0 | Now |
|---|---|---|---|---|---|---|---|---|---|---|
| `fast` | 7101 | 73.0 | 49.9 | 131, 122 | 1,281 | 880 | 3.33 | 2.54 | 6% | 0% |
| | 7102 | 68.9 | 53.5 | 78, 89 | 1,116 | 893 | 3.51 | 3.00 | 11% | 9% |
| | 7103 | 265.8 | 65.8 | 157, 146 | 3,591 | 856 | 4.43 | 2.92 | 23% | 4% |
| `blocks` | 7101 | 43.5 | 36.1 | 50, 50 | 414 | 389 | 3.47 | 2.83 | 0% | 0% |
| | 7102 | 58.8 | 48.7 | 91, 94 | 1,164 | 821 | 3.41 | 3.04 | 4% | 3% |
| | 7103 | 60.0 | 46.9 | 87, 72 | 469 | 523 | 3.62 | 3.07 | 3% | 1% |

`blocks` takes 0.78 to 0.83 of its time, with 11 to 18% less CPU, and its p99 was worse on one seed. Take no ratio from `fast`: the hypervisor stole over 3% in five of its six runs, and more from 0.6.0 each time.
The README's demo completed and verified all 300 stages, and gained 1.81 on fair sharing, where 0.6.0 gained 1.79.
