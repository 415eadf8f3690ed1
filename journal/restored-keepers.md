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

Five keepers that were restored to before a submission, with the sixth down, see just what they see for an ID that was never submitted. The only
difference is the time in the ID. Of these three, only two can be had:

1. An ID dated ahead is admitted while a keeper is down.
2. A new ID is admitted after a power cut while a keeper is down.
3. No ID is admitted twice, whatever the clocks say.

Giving up the first would stall about one coflow in five hours on 4,000 hosts with three dead and three fast. The third is given up instead, as narrowly as
we could. A keeper is sure only once its uptime exceeds the *distance* between the ID and its clock, either way. And the overlap of two stays, so it takes two keepers restored to before the
submission, a clock that is wrong by more than the restore took, and every keeper that remembers down all the while. Three hosts have no such overlap, so there the first is given up.

That left three hosts a case that they did not have before: the restored keeper's own clock is slow by about the coflow's age. It is no coincidence either, since a
machine's snapshot takes the clock back with the disk. So among three, an ID must also be new by a peer's clock, which every control datagram carries already.
Either peer will do, so that a dead host's wild clock holds up nothing. A steward that has just started votes before it has heard from anyone, and
would be unsure until its next attempt, so that promise waits for the first datagram.

This is still less than 0.2.0 gave three hosts, which rested on no clock. A second admission now takes a restore, the keeper that remembers down, and one of these:

- The restored keeper's clock and a peer's are both slow by about the coflow's age.
- The ID was dated ahead, and both keepers that first admitted it had clocks as fast.
- The restored keeper's clock is slow, and a peer's datagram reaches it later than the time from the submission to its start, as across a pause.

The rest can be had only by giving up the second item above for three hosts. A keeper would be sure of an unseen ID only once both peers had sent it their registers in this boot
(`Want::Restock`), and no clock would be read. After a power cut with one host of three down, no new coflow would then be admitted. It was not built, since
new coflows must not wait.

## The model check

It now has boots, unsure votes, second polls and catching up, and no term hears of a restart except through a vote.

| Keepers | Forget | Case | States | Safe |
|---|---|---|---|---|
| 4 | 2 | | 593,142 | Yes |
| 4 | 2 | After a power cut | 702,939 | Yes |
| 4 | 2 | To any earlier state | 4,056,328 | Yes |
| 4 | 2 | Two writes a term | 6,140,757 | Yes |
| 6 | 2 | | 9,232,552 | Yes |
| 6 | 1 | And thinks itself sure | 343,133 | Yes |
| 3 | 1 | Twice; three terms | 275,280; 775,926 | Yes |
| 4 | 3 | A whole quorum | | No |
| 4 | 2 | Both think themselves sure, as in 0.2.0 | | No |
| 3 | 1 | With no second poll | | No |
| 4 | 1 | And the release has expired on the other two, with no tombstones | | No |

Three of six were not searched. The last row was safe before. A blank keeper used to count against a quorum, and now counts as unsure. So a keeper that
missed a release can bring the coflow back, if another forgot it and the rest have dropped even their tombstones. The old rule makes a live coflow unreadable in the same state, and
the two cannot be told apart. We chose the side that loses nothing.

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

So new coflows pay nothing, and the price is the fourth row: six in every *n* older coflows for each missing host, until it is back, replaced or removed. That is 0.15% a host among 4,000. We did
not look into the one slow coflow of each run, which both versions have.
