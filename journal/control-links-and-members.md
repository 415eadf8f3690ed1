# Links, members and what they cost

## One stream for each peer

Retrying each message from its own coflow's timer would have meant 50,000 timers firing at a dead
host. Instead all coflows share one ordered stream to each peer, and only the stream has timers.
Roles hear two things from it: the peer restarted or missed messages, and the peer is silent. Both
are rare, so they scan all coflows instead of keeping an index by peer.

Three mistakes here:

- Round trips were sampled across retransmissions, capped at twice the timeout, on the guess that a
  cap made it harmless. Under 21% loss the estimate fed on itself, and live hosts were given up 16 s
  after the network had healed. Each segment now says whether it is a repeat, each acknowledgement
  echoes that, and a peer is tried at least once a tick.
- A link to a silent peer was dropped with its queue, and the peer was never told. A question asked
  over it then waited for ever. Such a peer now gets a marker when the link is next used.
- A host that restarts before it acknowledges gets the same message again, and its peer never sees a
  restart. A share that arrives in a repeat soon after a start now makes the member ask for its flows.

## Members store almost nothing

A member could store its share and resume alone. It stores only the ID and its sources'
fingerprints, and asks the steward again. That costs a few round trips after a restart, and makes a
restart, an old disk and an empty disk one code path, which the soak then exercises thousands of
times a minute.

At first every new steward made every receiver ask every sender to offer again. In a real run with
power cuts on 48 hosts, those orders were the commonest control message, 21,800 in the worst 4 s.
Now a receiver asks only if it restarted itself, or has a request outstanding.

## Sources that change

The first design kept a source's fingerprint on its sender. The soak broke it twice in 10,000 seeds,
with wrong bytes: a host that was both sender and receiver lost its disk after the verdict, the file
had been rewritten, and the refetch served the new one.

| Option | Judgement |
|---|---|
| Refuse to resend without a stored fingerprint | Safe, but reports loss with the source intact |
| Record a checksum for each receiver | Nothing can be checked until all its flows are back, so one dead sender blocks the rest |
| Record a checksum for each sender | Chosen. Up to 8 bytes a sender in the verdict |

The checksum is a sum over flows, so the steward also compares all senders with all receivers before
it decides, and can work out one silent sender's sum by subtraction.

## Memory for 50,000 IDs

The worst case is one host that is steward, keeper and receiver of them all. It first peaked at
331 MiB. A heap profile showed 4.8 KB an ID in the protocol, a quarter of it in containers that had
been emptied but kept their first allocation, in B-tree nodes that held one entry, and in timers that
only checked on the host itself. Removing those gave 3.7 KB and 289 MiB. The rest came from the
store's records and index. `docs/performance/scale.md` has the present figure.

By 0.3.0 the peak had crept to 264 and 266 MiB, in two runs. A heap profile showed 4.4 kB an ID, and no one cause: the steward 736
bytes, the member 728, the transport's coflow 544 and its two backlogs 176, the store's records 470, the record 470, the
members' views 235 and the store's index 212. `ac749b2` brought the peak to 241 and 245 MiB. Its parts were not measured apart, so these are from their sizes:

| Change | Bytes an ID |
|---|---|
| Thirteen collections that are empty at rest take one word (`Sparse`) | 230 |
| The record's sums have no spare capacity | 80 |
| A log's first entry and a term's first set of keepers lie in place | 70 |
| `SmallMap` boxes its table, and also lists a coflow's unfinished flows | 70 |
| The index boxes its flows, since keys that come in order leave its nodes half empty | 40 |

The boxed table costs about 64 bytes for each map that has several entries. Next would be the store's copy of every record,
which only snapshots use, and the transport's progress of a coflow that is complete.

### The peak is what is held, plus a snapshot

The peak later varied from 248 to 270 MiB by machine and commit. Sampling one daemon's mappings twice a second, with a heap profile of 5,000 IDs, gave:

| Part | MiB |
|---|---|
| The allocator's arenas: members, stewards, records, the store's copy of the records, its index | 185 |
| The transport's slab of coflows, its two queues and two hash tables | 35 |
| The program | 15 |
| Buffers, while flows are read and released | 10 to 13 |
| A snapshot of the store, for under a second | 13 |

A snapshot was whole in memory before it was written, so the peak depended on whether one fell in the busiest moment. That is the likely cause of
the spread between commits, but those commits were not profiled. I had suspected the arenas and tables that double. But trimming returns
2 MiB, and the unused half of the slab is never touched.

| Change | Gain, from its size |
|---|---|
| `b6fbb5e`: a draft is written a part at a time, between the snapshot's steps | 12 MiB while one is taken |
| `c17b9bf`: a member has state for sources only once it has a source (`OnDemand`) | 80 bytes an ID, where it sends in one of six |
| The same: a verdict's error is boxed | 32 |
| The same: a side's counts of flows have 32 bits | 32 |
| The same: declared entries, own marks, a term's wait and a keeper's bidders take one word when empty | 72 |
| `d09e0e4`: members share their tenant's name | 40 |

Each row below is three runs at once, on 32 shared cores at MTU 9000. The first had a much busier machine, and the rows did not take turns.

| MiB | At rest | The kernel's high-water mark | The highest sample |
|---|---|---|---|
| `7d55dd1` | 231, 231, 231 | 248, 247, 248 | 249, 244, 245 |
| With the first two commits | 220, 220, 220 | 231, 230, 234 | 236, 235, 238 |
| With all three | 218, 217, 218 | 229, 228, 231 | 233, 232, 236 |

The benchmark reports the high-water mark, which the kernel updates only at some events, so samples can pass it.
Not done: the store's copy of the records (about 500 bytes an ID) could lie in pages, which would save about 150, and nine `Option<Nanos>` take 16 bytes each.

## Admitting 40,000 listed flows

As one shuffle they are admitted in 10 to 25 ms. Listed one by one they took 327 ms on a loaded
machine: 75 to parse and pack, 97 to survey and split, 48 to send the shares, 55 to open the sources
and 45 for the record. The survey built several collections for each lone flow, and each share
repeated one path 10,000 times. Sharing target lists and compressing long shares gave 223 ms under
similar load. Answering before the sources are open would cut 55 more, but a missing file would then
fail the coflow instead of refusing it, so that was left.

## 50,000 coflows on real daemons, in 0.3.0

These figures are **real**, unscaled: daemons on one busy, shared 32-core virtual machine, with real syncs,
a configured link of 50 Gbps and no fabric. [scale.md](../docs/performance/scale.md) has the simulated ones, with the
links under load.

    tagflow bench --only live-ids --mtu 9000 --runs 1
    tagflow bench --only live-ids --mtu 1500 --runs 1

64 clients run 50,000 coflows of one 1 KiB flow to completion, and release none. The cluster then
rests for 35 s. Last, every flow is read back and checked, and released. In the first case, one of 6
hosts is the steward, a keeper and the receiver of every coflow. In the second they are spread evenly
over 32 hosts. Each figure is the worst host's, from one run.

| | One host, MTU 9000 | One host, MTU 1500 | Spread, MTU 9000 | Spread, MTU 1500 |
|---|---|---|---|---|
| Resident memory while holding them, MiB | 227 | 227 | 43 | 44 |
| Its peak over the whole run | 230 | 231 | 48 | 51 |
| Control bytes in the worst 10 s, share of the link | 0.17% | 0.17% | under 0.01% | under 0.01% |
| Control traffic at rest, Mbit/s | 0.61 | 0.62 | 0.05 | 0.05 |

The worst 10 s depend on how fast the coflows come, which was 1,900 to 5,900 a second.
The peak is the kernel's high-water mark, which can miss a brief rise by about 5 MiB.

When one host has all three roles for every coflow, each takes about 4.1 kB.
A coflow that is still moving, or has more flows, holds more than these, and the default `max_coflows`
of 100,000 allows about twice the memory above.
