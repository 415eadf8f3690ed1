# Keepers that may have forgotten

## The problem

Quorums that overlap in two allowed one keeper to lose its disk. A rack holds two. With four hosts, two restored
from a backup and a third down, a cancel turned `complete` into `cancelled`. A restored disk looks exactly like a
restart, so every restart has to be treated as one. But after a power cut that leaves nobody to vote, and new coflows
must not wait for a host that stays down.

## Options

Only the last was built.

| Option | Why not, or what it costs |
|---|---|
| Larger overlaps, such as 5 of 6 | Still a cap, and only one keeper may be down |
| A host catches up from every other host when it starts, as clusters of three did | 16 million questions after a power cut of 4,000 hosts, and no way to admit anything while one is down |
| Each keeper fetches each register from its peers, with crash vectors on every vote | 60 messages a register after a power cut, five copies of each log, and a list of boots in each vote |
| The steward catches a keeper up with one more write | 13 messages a register and a restart, no sync, and nothing on the path of a healthy coflow. Chosen |

It also removed the special case for three hosts, and its limit that none may restart while another is down.

## Wrong guesses, all on paper

A vote that its keeper has since forgotten may still be counted by a slow term. Each of these falls to that.

- *Three sure votes and one unsure make a quorum, since three meet every quorum.* Keeper 1 accepts for term a, keeper 4 promises
  term b, and both forget. Then a counts 1, 2, 3 and an unsure 4, and b counts 4, 5, 6 and an unsure 1. So the witnesses must vote after the
  term has heard of the restart: a new write, or a second poll.
- *Four sure promises are enough.* Keepers 1 and 2 promise b, forget, and are caught up by the older term a, which chooses a value on 1 to 4. Then 5 and 6
  promise b. So sure promises count at once only if they all hold the latest value, and otherwise are asked for again.
- *A keeper can refuse a write that does not build on what it holds.* The keepers that do accept it then hold the highest version, and the next term builds on that.

Four sure votes for everything would have been simpler. But then one restart while a rack is down would stop every older coflow of that host until the rack is back.

## New IDs

[new-ids.md](new-ids.md) has replaced this choice.

Five keepers that were restored to before a submission, with the sixth down, see just what they see for an ID that was never submitted. The only
difference is the time in the ID. Of these three, only two can be had:

1. An ID dated ahead is admitted while a keeper is down.
2. A new ID is admitted after a power cut while a keeper is down.
3. No ID is admitted twice, whatever the clocks say.

Giving up the first would stall about one coflow in five hours on 4,000 hosts with three dead and three fast. The third is given up instead, as narrowly as
we could. A keeper is sure only once its uptime exceeds the *distance* between the ID and its clock, either way. And the overlap of two stays, so it takes two keepers restored to before the
submission, a clock that is wrong by more than the restore took, and every keeper that remembers down all the while. Three hosts have no such overlap, so there the first is given up.

### Three hosts

One restored keeper is all that three hosts allow, and there a wrong clock was enough to admit an ID twice. 0.2.0 rested on no clock. The first mend had
all three vote on an ID from the future, and a peer's clock confirm a new one (ce3f8f3). It left three ways in, such as two clocks that went back with a snapshot. We
then looked for a design with no wrong answer and no wait. There is none while clients make their own IDs:

- **First history.** Hosts A, B and C run, and A's disk is backed up. C loses power. A and B admit an ID and decide it, as they must with one host down. Both lose power.
  A is restored, A and C start, and the client repeats its submission.
- **Second history.** All three lose power at the time of the backup. A and C start, and a client submits that ID for the first time.

A and C have the same disks in both, get the same call, and may have the same clocks. They must wait for B in the first, so they wait in the second.

So three hosts now choose safety. A keeper that starts asks both peers for their registers (`Want::Recall`), and is then sure of any ID that nobody has a trace of. A new coflow waits only while a
host has been down since another started, and only until it is back, replaced or removed. IDs dated ahead, which used to need all three, no longer wait.

| Narrower still | Why not |
|---|---|
| The two that are up promise each other to form no quorum with the third. They could then restart while it stays down | It does not help after a power cut that finds all three up. And it adds a wait that there is not now: the third returns from a partition, and one of the two dies before the promise is ended |
| The client says that this is its first try | The first try may lie in a paused host's socket while the second is admitted elsewhere |
| The ID carries a tag of the keepers' present boots, which the client asks for | It is sound, and gives both. But it changes how every client makes IDs, and a program that follows 0.2.0's documents would still wait. Not built |

The same two histories exist for any size, with all but one of a quorum restored. There the second item stays, since it takes two restored keepers and a wrong clock, and a
power cut of thousands of hosts always leaves some down.

## Releases that nobody remembers

Where too few keepers are sure, a term went on once all had answered, because one of every quorum remembers. But that one may since have dropped the release, tombstone and all.
With four keepers it took one that missed the release and one that forgot it. 0.2.0 was safe there, as it called the ID expired at two blanks, and so lost live coflows in the same state:

| | Two blank keepers | Two unsure keepers, with the coflow |
|---|---|---|
| It was released | Dropped the tombstone | One missed the release, and one was restored |
| It is live | One missed the coflow, and one lost its disk | Restarted |

Each row has one forgetful keeper, and the disks are the same. Only tombstones that are kept for ever would tell them apart. So neither answer is given: the coflow is disputed, and waits for
a release, which is right in both rows. A copy that a peer passes on no longer clears a blank, except on an empty disk, or a stale copy would wear the blanks away.

The first version ended a disputed term, and the next keeper took over at once: 9,000 datagrams a second, which no test counted. The term now stays, and its host warns.

The rule did not yet pass the model's case of four keepers. One promises a term, forgets, and is caught up by an older term, which releases. A keeper that held the release would be news to the
first term, and have it ask again. A blank one was not, so the forgotten promise still counted. Now it is.

A live coflow is disputed only if it is older than a keeper's tombstones, that keeper lacks its copy, and most of the others have restarted. We considered narrowing that with a time in the record, which its
steward would renew every hour, so that a blank could hide only releases before it. An unchosen write with a fast clock could then outrank the release, so each renewal takes two synced writes. It
was not built, and would still leave disputes.

## The model check

It now has boots, unsure votes, second polls and catching up, and no term hears of a restart except through a vote.

| Keepers | Forget | Case | States | Safe |
|---|---|---|---|---|
| 4 | 2 | | 593,142 | Yes |
| 4 | 2 | After a power cut | 702,939 | Yes |
| 4 | 2 | To any earlier state | 4,056,328 | Yes |
| 4 | 2 | Two writes a term | 6,140,757 | Yes |
| 6 | 2 | | 9,232,552 | Yes |
| 6 | 3 | Between two terms: after a power cut; among blanks; to any earlier state | 27,686; 7,293,459; 17,247,795 | Yes |
| 6 | 1 | And thinks itself sure | 343,133 | Yes |
| 3 | 1 | Twice; three terms | 275,280; 775,926 | Yes |
| 4 | 1 | Three restarts; three terms | 760,051; 7,916,168 | Yes |
| 6 | 1 | Two writes a term | 3,339,628 | Yes |
| 4 | 1; 2 | A release expires, and its tombstones go | 2,907,034; 43,374,355 | Yes |
| 3 | 1 | It recalls, as a steward's host or as the third | 609,523; 358,022 | Yes |
| 4 | 3 | A whole quorum | | No |
| 4 | 2 | Both think themselves sure, as in 0.2.0 | | No |
| 3 | 1 | With no second poll | | No |
| 3 | 1 | It recalls from one peer only | | No |
| 3 | 1 | A release expires, and the word of all keepers counts though one is blank | | No |

Three of six that forget while two terms race were searched for 42 minutes with no violation, and the search had not ended.

## What it costs

Real daemons on one machine of 8 cores, with 2,000 complete coflows. All are killed and started again, first with none missing and then with one. This change alone against 770b50c,
alternately, three runs each. The disk's syncs vary more between runs than the versions differ.

| | 6 hosts, before | 6 hosts, now | 24 hosts, before | 24 hosts, now |
|---|---|---|---|---|
| None missing: seconds until all are read | 1.8, 2.3, 0.7 | 1.3, 1.9, 2.4 | 2.3, 1.9, 1.0 | 1.4, 1.7, 1.6 |
| One missing: a new coflow, median of 200, ms | 8.3, 7.0, 6.3 | 3.0, 4.2, 10.0 | 6.3, 4.1, 2.9 | 3.4, 6.7, 7.0 |
| The slowest of those, ms | 969, 971, 960 | 1,022, 1,016, 1,026 | 956, 929, 959 | 919, 929, 841 |
| Older coflows that wait for the missing host | 0 | 100% | 0 | 22%, 28%, 24% |
| Seconds from its return until all are read | 1.6, 1.7, 2.1 | 1.6, 1.7, 2.7 | 2.1, 1.7, 1.4 | 1.8, 1.0, 2.2 |

So new coflows pay nothing, and the price is the fourth row: six in every *n* older coflows for each missing host, until it is back, replaced or removed. That is 0.15% a host among 4,000. The one
slow coflow of each run has no declared size, and [waits for room](room.md) in its receiver's first second.
