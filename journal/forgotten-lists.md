# Host lists that are forgotten

## The problem

Seed 22016163 denied an admitted coflow. Five of six hosts came back with empty disks, the sixth was down, and two hosts had been added meanwhile. No host that was up
knew of the first list, and the ID's keepers under the second all had nothing.

The root is that a term took the word of *all keepers*, and nothing showed that they were the right ones. Thinking that through gave two more cases:

| Case | Wrong answer |
|---|---|
| Old disks that missed a list in between | The same |
| A quorum under the previous list is down for longer than that list counts. No disk is lost | The two keepers that missed the verdict pass on their copies, and a cancel gives a second verdict |

## Options

To its hosts, the first case is a new cluster with one host not yet started. So an ID from before their start must wait in both. Only the last two were built.

| Option | Why not, or what it costs |
|---|---|
| The host list names the one before it | Operators edit that file, and a restored machine has an old one |
| After any restart, an ID is unused only once a keeper has heard from all hosts | After a power cut of thousands some host is always down, so every submission that was under way would wait for it |
| Only a disk with no list or a changed one waits for all hosts | With four hosts dead at any moment, no replaced host would ever be done |
| An issued ID goes by its date, against the time at which the disk was empty | That is the very seed: its clocks go back with the disks |
| **Such a disk has a gap, which any peer without one can close** | One byte in each promise, and one small record |
| **The previous list goes only after a recall from its hosts** | A minute of light work among 4,000 hosts, an hour after each change |

That recall counts a peer as a witness only if it has forgotten nothing at all. So the list stays while three of its other hosts are down or have not recalled. A removed host counts as one of those.
Meanwhile a term needs both quorums, as in the first hour.

A gap holds up only the finding that an ID is unused. If it held up older coflows too, a stop of the whole cluster to add hosts would leave all of them waiting for any dead one. So two histories
remain that no host which is up can tell from a power cut: every such host is restored to before two changes of the list, or to before a change that was then undone.

## Evidence

Each rule was switched off in turn, and a test in `lineage::` failed for each. The soak now aims one seed in about 24 at these cases. Of seeds 33,000,000 to 33,002,999, one broke a promise
with no gaps, one with the previous list dropped on time, and none with both rules.

## Restocking at the recall's pace

A host with an empty disk that found the cluster in use asked every host at once, and made no promise until all had answered. In a cold start, one early coflow did that to each host that was
late. The repair is now the recall's round with another question, and a promise waits only for its own ID's keepers, who are asked out of turn.

## Cold starts

With 201 daemons on one core, a submission just after the start ended in `unavailable`. We blamed the restock, and mended it as above. The submission still failed.

Each host had up to 64 questions open, and more once their peers seemed silent. The queue for the CPU then outlasted the links' timeouts, and repeats, detours and probes made a pair of hosts cost 20 to 30
datagrams each way where it needs 3. In memory, one relay stands for the shared CPU. Each cell has the time to admit a coflow that is submitted after 1 s, and the time until all hosts are ready.

| Hosts | µs a datagram | 32 questions at a time | 4 | **2** | 1 |
|---|---|---|---|---|---|
| 200 | 4 | 0.08 s, 2 s | | 0.01 s, 2 s | |
| 200 | 50 | 19.5 s, 22 s | | 0.5 s, 6 s | |
| 200 | 100 | Fails, 42 s | | 7.4 s, 85 s | |
| 120 | 200 | Fails, 35 s | 17 s, 54 s | 9.2 s, 75 s | 9.6 s, 97 s |
| 60 | 300 | 16 s, 17 s | 9.0 s, 16 s | 5.4 s, 20 s | 3.3 s, 22 s |

A peer that vouches has not just started, so each adds one to the window, and a lone restart is as quick as before. After a power cut each dead peer costs a quarter of a second.

We also tried asking only one peer in a step after a late answer. It gained nothing: 5.5 s and 9.9 s in the last two rows. With still less CPU, 60 hosts at 1 ms a datagram, the submission fails with two at a time too.

The 201 real daemons now admit it in 4.9 and 7.2 s. It failed in all three runs before.

### 4,000 hosts

No cluster of that size was started. These are real daemons on links of 5 Mbit/s, one run each, before the window of two.

| Hosts | Cores | Ready after | For each peer: CPU, and bytes sent |
|---|---|---|---|
| 250 | 8 | 2 s | 0.30 ms, 304 |
| 1,000 | 8 | 79 s | 0.66 ms, 714 |

So 125 daemons a core, which is 15 times a lab run's, got through. On such links a step takes 0.7 s, so a host meets about 90 peers a second, half of them by their asking. That makes 44 s for 4,000, at 22% of the CPU with
8 daemons a core, and 4% of each link. One machine of 66 such hosts, with the other 60 not started, used 0.7 of a core on repeats.

`replay` now waits for this before its clock starts. Several machines learn that all are ready from one more meeting, whose verdict gives each the same time.
