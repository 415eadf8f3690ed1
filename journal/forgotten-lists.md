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
late. The repair is now the recall's round with another question, and a promise waits only for its own ID's keepers, who are asked out of turn. Among 300 hosts, the first 5 ms of such a start
take 107 datagrams where they took 362.

