# What a flow costs

**Kept: a bundle holds all that one pair has of a stage, up to about 200 flows. Manifests, shares, sums and notes allocate and encode only a flow's numbers.**
**That takes two fifths off what a flow of 36 kB costs beside its bytes, and little off a wide stage's time. The aim of one item for each pair, in every layer, is not met.**

## The problem

In `blocks`, wide stages of 10 to 100 kB flows, nearly half of the CPU moved no byte. We took that for the cost of the flows.
This profile is of afc680dd, on four shared Zen 4 cores, with stores in memory and no optimisation across crates. It is a stage of 2,004 flows of 36 kB from four hosts to three, less the same bytes in 12 flows.

| Step | µs a flow |
|---|---|
| Offers, grants and answers: system calls and wake-ups | 1.8 |
| The transport's and the port's tables | 2.5 |
| The control plane's datagrams: shares, the manifest and the sums, the last two to six keepers | 1.0 |
| The member's tables, and other control work | 2.7 |
| The store's index, journal and snapshots | 1.4 |
| Small writes, and deleting segments | 3.9 |
| Parsing and cutting the manifest | 1.1 |
| Reading the source in small pieces | 0.7 |
| Smaller steps | 5.1 |
| **All** | **20.2** |

Nothing stands out, and a step costs about what it touches of cold memory. Pushing one event of 100 bytes onto a queue took 0.14 µs.

**That guess was wrong for `blocks` as a whole.** Scaled to 3 Gbps, the control plane had 0.86 of about 10 CPU-s, and the rest went with bytes, bursts and grants. At full size, 20 µs for each of 163,000 flows is 3 CPU-s of about 60.
The order is sound too: the simulator, whose hosts take no time, ends `blocks` in 24 ms against the ideal's 21.

**The roofline** is one read of the source and about 110 bytes of JSON for each flow. That is about 2 µs, of which 0.5 is serial.

## Options

| Option | Outcome |
|---|---|
| **Longer bundles.** Their limit was the 64 digests that fit one datagram, so the answer now takes several | Kept |
| **Let a bundle's saved flows gather for 2 ms** before the control plane hears of them. Its last flow does not wait | Kept. It took 70 wake-ups off the stage on four cores, measured with the next three, and none on 32 |
| **Steps in place of values** in shares (10 bytes a flow, from about 75), in sums (17, from 23) and in a sender's notes | Kept |
| **One size for a long message's datagrams.** Their headers grew with the offset, which cut the kernel's batch in three | Kept, within the noise |
| **No allocation for a listed flow,** once it is parsed | Kept. Converting fell from 0.18 to 0.13 µs, and cutting not at all |
| Pages in place of hash tables, from the fifth flow on | No gain: 41.6 ms of CPU against 39.3 |
| Join a pair's flows in the manifest, and serve each as a range of the whole | Measured as a bound, with the client joining. Not built: one changed extent would make its neighbours unrepairable, and reroutes, readings, loans and inventories all name flows |

Long bundles at first opened with one flow's share of the round trip, which is a single quantum. Reading the code found that. With a round trip of 1 ms, the simulated median of `blocks` was 7.7 ms, and is 7.4.

At first a bundle that was broken up delivered the flows whose part of the answer had come. A cancellation then missed its flow, and panicked the sender. A tester found that at 25 Gbps.
Our random test had missed it, and most fault scripts' links of 1 Gbps keep bundles at 64 flows. The parts now count only together.

## What each gained

One program with a switch for each, with thin optimisation, on 32 virtual EPYC cores. Eight daemons ran 60 lone stages for each row, in turn. Times are medians in ms, and CPU is summed over the hosts.

| 2,004 flows | 36 kB: time | CPU | Wake-ups | 1 kB: time | CPU |
|---|---|---|---|---|---|
| 495d06da | 24.0 | 291 | 1,216 | 15.6 | 55.4 |
| No switch on. The manifest's allocations have none | 22.8 | 256 | 1,137 | 13.9 | 44.6 |
| Long bundles, and their opening credit | 21.7 | 237 | 994 | 13.5 | 43.0 |
| Gathering saved flows | 22.4 | 259 | 1,147 | 13.4 | 43.9 |
| Steps | 21.3 | 254 | 1,126 | 13.4 | 43.8 |
| One size of datagram | 22.3 | 253 | 1,124 | 13.6 | 45.0 |
| **All** | **21.5** | **232** | 969 | **13.1** | **40.8** |
| All but the opening credit, which should do nothing here | 20.9 | 230 | 971 | 12.8 | 39.7 |
| Joined by the client | 17.7 | 204 | 911 | 8.0 | 30.4 |
| The same bytes in 12 flows | 15.1 | 199 | 916 | 4.8 | 19.2 |

So a flow of 36 kB cost 29 µs beside its bytes, and costs 17. One of 1 kB cost 12.7, and costs 10.8. Differences of under 3% are noise.

`blocks` at full size on that machine, cut to 2.5 s, with every byte checked. Each cell is one run: the mean in ms, CPU-s/GB, and in brackets the share of time that the hypervisor took, if it was over 2%.

| Seed | Pooled TCP | 495d06da | No switch on | All | One flow for each pair | Ideal |
|---|---|---|---|---|---|---|
| 713 | 84.7, 2.90 (7%) | 55.5, 3.52 (3%) | 39.9, 3.06 (3%) | 41.9, 2.92 (3%) | 47.8, 3.28 (6%) | 21.1 |
| 714 | 53.4, 2.84 (4%) | 57.2, 3.77 (3%) | 56.0, 3.77 (5%) | 33.6, 2.89 | 29.5, 2.77 | 19.9 |
| 715 | 44.0, 2.66 | 44.7, 3.63 | 37.2, 3.04 | 36.6, 3.03 | 30.2, 2.79 | 20.1 |

Only the last seed was calm throughout. There the mean is 0.82 of 495d06da's, where the aim is 0.6, and these changes took under 2% off it. The gain on TCP is 1.2, for 1.14 times its CPU.
**If flows cost nothing, the mean would be 0.68 of 495d06da's, the gain 1.46, and the CPU still above TCP's.** So no work on flows alone meets these aims.

Simulated, one seed each: `rack` kept its mean of 486 ms and its 0.77% of control bytes, and `volleys` its figures, also behind racks' links. Control bytes under 2,000 tiny stages a second went from 3.32% to 3.36%.

Together with [first-bytes.md](first-bytes.md), this added 1,070 lines and deleted 300. About a third are tests.

## What is left

- **A lone stage takes 3 to 4 µs longer for each flow,** and that is what `blocks` pays for. The simulator shows no wait, so it is work done in a row. Two fifths of it remain when the client joins the flows, so those are the upload, the parse and the reads.
  We worked on the total CPU first, which was the wrong order.
- The manifest is parsed whole, converted, encoded and cut, in four passes on one thread before any share leaves. The first shares could leave sooner.
- The verdict takes 17 bytes a flow to each keeper, and in a short stage the manifest's 16 go with them. Both could be written while the bytes move.
- The transport, the port, the member and the store still have an entry for each flow. None costs over 1.5 µs.
- A shuffle's sender spends about 5 µs a flow on checking the names of its data and index, which is a seventh of a 16 kB flow's CPU.
