# Groups that choose their own successors

## The problem

Keepers followed from a host list, by hashing each ID, and each host guessed when the previous list had ended. Removals in a row forgot a list, so a complete coflow became
`not_found`, or got two verdicts (12 of 12 in the scripts). Three dead hosts blocked every replacement, and each restart asked every host. Fourteen mechanisms, in about 1,700 lines, tried to infer which
list was the later one. [forgotten-lists.md](forgotten-lists.md) has their history.

## Options

| Option | Why not |
|---|---|
| Keep every list that has unmoved registers | Nobody can tell when one has none: a term must also ask who would know that an ID is unused |
| The root ends each move, with joint quorums meanwhile | A voter that is restored forgets that the move began, so "every quorum knows of it" is false. A redirect needs the root too, and the root cannot move itself so |
| Each coflow names its own keepers | A caller must find them from the ID |
| **A group seals itself, and chooses its successor in one more register** | Chosen. A group's calls pause for the move |

An earlier model, with a port of the vote counter and no expiry, found eight ways in which the obvious versions fail. They gave these rules: no exemption for issued IDs; news, views and asking again
in the count; only named boots are sure; a holder that restarts keeps its copy; wait for all holders; an empty disk asks the root; eviction excuses nobody. The eighth is the second cost below.

## Expiry across a move

That left expiry, tombstones, marks and blanks. `register/model/moves.rs` has them, and runs the shipped `Slot`, `Proposer`, `Recall` and `Census`.

The plan had been to count once for the whole group, and merge the answers. That revives a coflow: two voters of three release it and drop its tombstone, the third has missed it all, and
the merged copy gives its value to new voters who are all sure. So a mover counts *each register* with the stewards' own counter, and gets one of three fates.

| Without | What the search finds | States until then |
|---|---|---|
| The seal; its passing on in a recall; views; asking again | A chosen admission is not in the copy | 23,000 to 69,000 |
| Blanks in the count | The revival above | 46,000 |
| Installing a doubtful register as blank | The same, when too few answer to call it expired | 40,000 |
| Tombstones in the copy; the mark | A released ID is unused in the new generation | 22,000; 12,000 |
| Dropping what the copy lacks | A voter of both generations is sure of its own stale value | 31,000 |
| Named boots | A late copy makes a wiped voter sure | 700 |
| A mark for tombstones that a recall held back | A restored voter never gets an old tombstone back, and the one that has it is down | 8 million |

A doubtful register could have blocked its group's move instead. But that would pin 1/1,024 of all IDs to a dead host until an operator settled one coflow.

The search found one fault in our own rules. A disk that is being stocked took its mates' values as not blank, since "an empty disk has dropped nothing". That is no longer so: a host keeps its
tombstones and marks while it is stocked for one group. The mark now has the date that the disk has dropped itself, which no mate takes over. (The trace also needed a slip in the model, which left a voter sure after it
had dropped its slot. We mended both, and did not check whether the rule is still needed alone.)

Two rules that we had thought necessary were not. With the mark in the copy, a stale value that arrives later is held as blank. So a voter that missed the copy need not drop its old registers, which
saves a stored state and keeps more copies. And a holder need not refuse later pieces for safety, though it does, to avoid disputes.

| Voters | Case | Every state holds |
|---|---|---|
| 3 to 3 | A release races the move; with blanks; with stray pieces | 0.3M; 1.5M; 8.4M |
| 3 to 3 | A voter of both forgets, during an admission; after a release | 0.3M; 12.3M |
| 3 to 1 | A voter forgets during a release; is restored; forgets among blanks; is restored, with tombstones held back | 0.9M; 1.6M; 7.0M; 9.2M |
| 3 to 1 | Two movers race an admission | 0.1M |
| 1 to 3; 2 to 1 | A voter forgets; is restored | 48,000; 24,000 |
| 3 to 1 | Two movers, and a voter forgets | **Unfinished** in 700 s |
| 4 to 1 | Two forget during an admission; one after a release | **Unfinished** in 700 s |

Four and six voters have only random walks. The model has one register and one move. It has no withdrawals, logs, destroyed hosts or stewards in the new generation: it asks instead what any set of the new voters
would tell one. The first searches did not end at all. They do since a lone mover's vote on `next` and all answers to old polls were left out, neither of which can add a violation.

## Copies in pieces

| Option | |
|---|---|
| The copy is one message | A manifest can be 64 MiB, and a link that overflows starts afresh |
| A staging area on disk | Everything is written twice, and entering a generation is a second crash-safe step |
| The mover pushes pieces | Its last message may reach a later boot than the pieces did |
| **Pieces merge in place, in answer to a numbered question, and an inventory closes them** | Chosen. Recalls, seals and copies are one mechanism |

Any mover's complete copy is as good as another's, so a host that has one keeps it, and names its present boot to each mover.

Each answer to a seal brings the whole group, so a second poll is dear. The mover's own voter answers first. What it has is then no news, and one poll is the rule.

## The two costs

**After a power cut, a group with a voter down takes no new ID.** Take six voters of which two are down. The other four seal, and the move ends. The two return, three of the four are restored, and the
fourth is down. The five that answer have just the disks that a plain power cut leaves. So as long as a group may move beside two dead voters and three may forget, they cannot tell, and an ID
that they admit is unused in the successor. Three and four voters have the same pair of histories.

| Way to shrink it | |
|---|---|
| **Daemons draw IDs from groups whose voters all answer** | Built. With 5, or 7 or more stable hosts, one dead host stops no new coflow |
| **One command excuses the host, even in the root** | Built |
| Seal only with five of six | Two dead voters would then block the move that replaces them |
| Trust a chain that never wanted a move | The same restore takes the chain back too |
| Mark such IDs, so that a successor never calls them unused | The old voters would still drop a chosen value when they hear of the move. Not built |

**A backup counts against the generation in which it was taken.** One host grows to two and is restored: it has the disk of a lone host after a power cut, which must run. This is smaller than we first thought, because
the store now notices copied files. Such a host votes neither in the root, nor on a move, nor on any older ID, until an original has its chain. What is left is a block snapshot, and IDs that were issued on
unconfirmed copies, or on a lone host without one of its disks.

A seventh host joins six, with hops of 0.1 ms and syncs of 1 ms, and eight coflows are asked about all the while. All groups have moved after 78 ms, and the longest call takes 6.4 ms.

## A host that leaves just as it is given votes

A group chooses its successor, and the chain hears of it later. In between, a new voter's `Leave` could be recorded with no votes. Its key was then refused, and `leave --wait` said that it was free.

| Option | Why not |
|---|---|
| Movers and the host refuse once they know of the leave | That was the first version. It narrows the window, and does not close it |
| The leaver says when it has no copy pending | A dead host never says so |
| A mover records its intent before it installs | Every move would need the root, and twice the entries |
| Every host works out whom each group has wanted | That is 1,024 rankings for each entry on every host, and again at each start |
| **The root's steward adds the nominees to the entry that makes them wanted** | Chosen. It adds no round trip |

Only a recorded move clears a group's nominees. So a group whose nominee leaves moves to the voters that it has, which settles any move in flight.

## Sending only what differs

Each answer to a recall or a seal brought the whole group. At 400,000 stages an hour, one of 200 stable hosts keeps 12,000 last records, and a restart fetched each three to five times.
With digests, a restart among six hosts with 3,000 records takes 63 kB where it took 2,005, and a seventh host joins for 471 kB where it took 3,350.

A hash of each register would cost a six-host cluster 16 MB a restart. Equal spans fail because every group's oldest span differs while records expire. So spans hold one register at each end, and double
towards the middle. A recall ignores the number of a term's last write, as a repeated value is not stored. Tombstones are still sent whole: at most 4,096 for a recall, but all of a group's for a move.

## Lapses in a large cluster

A roll call asked every host, at four datagrams each. The plan was to delete it, and have every lease run on for a host timeout. That is 60 s, and 0.4.0's manual lets a lease of 2 s lapse in little over 2 s.
Receivers also serve reads without the steward, so they must be asked or told either way. So the question stays for the coflow's own hosts, and each other host is either asked or waited for. Up to 24 hosts,
asking all costs under 100 datagrams.

We tried again to end that extra host timeout, and it cannot be done cheaply. 0.4.0 promises that a call at *any* host holds the lease, unless that host is silent for a whole host timeout. Suppose that a lease lapses sooner, and that
some host has sent nothing since the lease ran out. The steward would have seen just the same if the owner had called there at the last moment, and that host had then been paused until after the lapse. So a prompt lapse takes a datagram
from every host, and the target is 200 whatever the fleet's size. A tree or a shared roll call only moves or shares that cost. Of the three, we gave up promptness, since a late lapse loses no data.

## A simulated fleet

`tagflow sim-fleet` has 10,000 hosts, of which 200 are stable and 2% dead, and 400,000 small stages an hour, with every byte checked. It has no racks and no handshakes, and no dead host votes in the root.
Each row is one run. No stage among live hosts failed.

| Act | Result | Target |
|---|---|---|
| `churn`, for one minute | A host served within 1.9 s. Control took 0.002% of the busiest link | 10 s; 1% |
| `churn`, for 15 minutes, at ae6609c8 | 2.1 s; 0.008%. None of 103,723 stages failed | The same |
| `surge`: 1,000 join and 1,000 leave | 1.1 s; 0.05% | The same |
| `vanish`, over three minutes | The other stages' mean is 3.57 ms, as in `calm` | Under 10% more |
| `restart`, with 12,000 last records | 784 datagrams | 5,000 |
| `restart-held`: 1,500 of them are unreleased | **5,862** | 5,000 |
| `lapse` | 77 datagrams in the five seconds around it. A held coflow also costs about 15 a second | 200 |
| `power-cut` | 50 datagrams a host, and 42 among 500 hosts | Linear |
| `cold-start` | 4.1 s. **569** datagrams a host, and 250 among 500. Control took **2.6%** | Linear; 1% |

In both restarts a few stages waited until the host was back, probably since their group had two dead voters besides.

Among 2,000 hosts, `restart-held` has 655 stewards send 10,400 writes: each coflow's last one again, and then one to all six keepers for the catch-up. Sending that second write to a quorum first lost (09749894, removed in 398e662c).
It took 8,657 datagrams there, against 6,981 on a somewhat earlier build, and 5,918 among 10,000 hosts. The likely cause is that the others are asked after 4 ms anyway, and then share fewer datagrams. Leaving an unchanged value out of a write has not been tried.

## Few groups in tests

Recalling and moving 1,025 groups took most of the tests' time, and the profile was flat. A soak seed's 20 coflows also never shared a group. So the number is now a value, which only tests change. The control tests
then took 64 s on four cores, where they had taken 394 to 551 s on a busy machine.

## What the soak found

| Seed | Fault | Mend |
|---|---|---|
| 249 | The root moved onto two hosts. Before it had recorded that, it let them leave. No recorded group named them, so their keys went, and the root had no quorum for good | The root's first entry records its own move. A mover passes over a host that has left. Nominees have since closed the rest |
| 290 | While all clocks were fast, a move raised the blank mark over tombstones that recalls had held back. With the clocks put right, new IDs got `expired` | That part of the mark is kept apart, and counts only for IDs that are old by the present clock |

## Wrong guesses

- We asked all mates at once, as there are at most about 110. Sixty hosts that started together on one starved relay then took 9.2 s for their first call. With the old window of two it is under 2 s.
- Every generation's record waited for a sync, which made 2,050 events at each first start. Only seals, copies and votes need one.
- Every timer went through all of a host's 1,024 duties. That was a third of the CPU of a growing cluster.
- Voters that knew a move to be hopeless looked anyway: 600,000 times in one seed of the soak.
