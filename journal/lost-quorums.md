# What outlasts a lost quorum

## The problem

The register is sound while fewer than a quorum lose state. Beyond that, 0.6.0 saw the loss and guarded only undecided records. It still denied IDs, and trusted any verdict that it found.
Neither the soak nor the walk ever lost a quorum, so nothing searched this space.

`tests/control/lost_state` does. It plays each mix of intact, restored, empty and destroyed keepers on 1, 2, 3, 4 and 6 stable hosts, and 141 seeded mixes on nine. Each is played with no move, with one before the loss and with one after, and with stewards that outlive the loss or do not.
A case has up to 24 coflows with flows: plain, with two copies, independent and rerouted. One in six is complete at the backup, and the others are completed by the majority in the instant before the loss. That is the worst case for availability.

| Of the 1,532 cases on 1 to 4 hosts and on nine | 0.6.0 | Now |
|---|---|---|
| Deny a coflow, and admit its ID again | 434 | 0 |
| Give a second verdict | 160 | 0 |
| Delete a flow's last copy | 153 | 0 in one run, and 1 in a later one |
| Wait for an operator | 1,246 | 1,270 |
| Refuse a client's own new ID | 8 | 763 |
| Coflows that end with no verdict, of 36,368 | 4,755 | 8,766 |

The settled verdict costs the last row, and the date the one before. Neither costs anything within the table of what may fail, which the search asserts. The 24 more waits are [the wiped root's](wiped-root.md).
On six hosts 0.6.0 denied a coflow in 807 of 2,010 cases, and gave a second verdict in 360. Now none does. Two cases there, 6:1466 and 6:1467, stayed unavailable until [a group with no voter](#a-group-with-no-voter-left) could be refilled.
The column of 0.6.0 is from a draft of the search that judged new IDs at every worker.

That one is 2:38, which 0.6.0 fails too. A complete coflow is rerouted after the backup, one keeper goes back to before it had a mate, and the mate is destroyed. The verdict stood, but the last copy was deleted. [Its cause and its fix](clearances.md) lie in the copies.

## Rule: only a settled verdict outlasts a lost quorum

A steward writes a verdict to a minority, and the others choose another without hearing of it. They are then lost. The survivors have just what they would have if their verdict had been chosen.

| Option | Why not, or what it costs |
|---|---|
| A steward that fails to get its verdict chosen marks it | It misses one that dies first |
| No verdict outlasts a lost quorum | It withholds months of verdicts that can be proved |
| Any later write also settles the verdict | A status repeats the value and needs no sync. It would then need one, on the path of a short stage |
| **A write of its own, half a second after the verdict is chosen** | Chosen. One sync at each keeper, for each coflow that is not released by then. A lost quorum withholds the last half second's verdicts |

The record marks the *unsettled* verdict, so that those of older releases count as settled. A lone keeper's vote is the choice, so it never pays. A release needs no mark, since one that is chosen leaves the register.

The first sketch timed the write from the last chosen write, so a client that polled could put it off for ever. It also exempted two keepers. That is wrong only if a backup with an unchosen verdict is restored after a wipe, but it was one more case to know.

Releasing a coflow that had gone back used to fail it with `released`. The soak showed that to be a second verdict, to a client that had heard `complete`. It now gets none.

## Rule: a lost quorum dates its loss

Two wiped keepers of three, beside one that missed an admission, see an unused ID. So the loss gets a date, and IDs that could have been admitted by then are refused.

| Question | Answer | Why |
|---|---|---|
| Where is the date kept? | In the group's tenure | The sketch put it in the host's low-water mark, from where recalls spread it to groups that had lost nothing |
| Which IDs does it bar? | Those dated up to a day later | An ID may be admitted a day early. So clients' own IDs are refused for a day |
| Which go on? | Those whose issue one keeper of every quorum has heard of, in its present boot | The mark in an issued ID is not enough, since a fast clock dates it past the recovery. The sketch needed every keeper's word, so one restart refused it |
| Is a date in the future lowered? | No | A slow clock would erase it. After a fast one, own IDs wait, and issued ones go on |

What we found on the way:

| Case | Rule |
|---|---|
| A member takes `conflict` for proof that its draft is dead, and deletes saved flows | Members get `expired` |
| A steward sleeps through the loss and the recall, and then writes its old record to keepers that are sure again | They refuse a record from before the date that they lack. A term that finds one at a single keeper sends it back |
| A survivor has heard of an ID's issue, and the destroyed admitted it | A move that brings a later date clears such word |
| A read of a forgotten batch said that the coflow has no such flow | It answers `conflict` |
| A host with no vote never hears that keepers have restarted, so they ignore its word of an issue | It trusts a boot only while its link shows the same, which costs an idle one a round trip. A keeper also answers stale word with its boot |
| One slow recall heard of four losses among six, of which two were mended before the last began. The soak found that false date | A recall that sees a lost quorum asks those keepers once more |
| Beside a dead mate, `handovers_left` fell to 0 while a keeper still counted as lost. The soak's operator then copied the next disk, and four of six added up | The gauge counts each group with a loss, and an unconfirmed copy |

We first had such a host forget all boots when its chain recorded a restore. It learns of that up to a beat late, and a wiped quorum outside the root records none.
To have the keepers tell every host would take 16 million handshakes after the restore of 4,000. So a stable host that shares no group with an ID's keepers can have its first issued ID refused.

## What a surviving record may not do

A record that has gone back was taken to lack things, and to be true in the rest. But it can be a minority's, so what it has may never have been chosen. The soak found the first three, and reading the others. Each has a test in `lost_records.rs` that failed first.

| It did | Now | Cost |
|---|---|---|
| Give batches fates, and a drop deleted the last copy | It gives none | A batch that it lacks a fate for stays unread, unless its holder heard the verdict |
| Let a named receiver serve any saved flow, with bytes that a forgotten reroute had replaced | A holder serves by a verdict that it heard, or a recorded reading. The record takes no new reading | Unread flows of an undecided coflow need `tagflow rescue`. Every holder of a complete coflow now writes one record, with no sync, where those of whole, unrerouted ones wrote none |
| Count a keeper's loss as mended, if a request for a promise from before the loss reached it afterwards. The links repeat such messages to a new boot | A write names the boot whose promise its term has counted | None |
| Lend an independent batch to a reader elsewhere. The loan was turned away and asked for again, which a tester found to spin a daemon | It lends nothing | A saved batch is read only at its holder |
| Delete a batch by a drop that only the survivors had accepted | Its drops do not count | A dropped batch can be fetched again, and stays until the release |
| Have flows sent to a receiver that had handed them over, or had closed the coflow at a forgotten failure and so stored its own flow twice | A flow moves only at the request of a holder that heard the verdict, or has its reading or its batch's fate | An unread flow that had not arrived is no longer there to be rescued. It still has its source |
| Make members delete the flows of another ticket, which the lost quorum had chosen | They get `expired`, as with no record | Those flows wait for an operator |

A saved fate or a reading that only the survivors accepted still counts. To give other bytes than the verdict's, its flow must also have been sent in a second version. No test or seed has shown that.

## A loss that was missed, or made up

| Case | Rule |
|---|---|
| A copy's mark was cleared at the acceptance, before the loss's date was synced. After a crash the host denied coflows | The mark goes only behind that sync |
| A wiped disk's key was erased ahead of the notes in its groups | It is erased behind them |
| A founder that restarted in the second epoch, before the root had answered it, passed for wiped. Four were a lost quorum | The stored chain says that it was not |
| An issuer's word went to boots that had ended, since only mates hear of a restart | Another host's boot counts for half a second after it was last heard. An idle issuer pays a round trip where its keepers are not its mates |
| A paused mover installed the root's copy on hosts that another mover had made voters, and that were wiped since. They then passed for newcomers, and the root went on with no acceptance | A wiped host takes that copy only in the boot that answered the mover's look |

We first had the mover resign when a newcomer restarted. That failed the test, since its request was already in the link.

## Clocks that are slow at the loss

A machine's snapshot brings its clock back too. The date now carries its age in running time, and counts as no earlier than that age before the present. So it follows a clock that is put right, also through moves. What follows is never stored, so a clock that is fast for a while does no lasting harm.
The day of refusals is therefore a day of running time. A record also names the last loss that its admission knew of. Before, a minute's skew let a sleeping steward give a second verdict. Only between two losses is that still told by clocks.

For clocks that stay slow, a keeper stores its time every hour, and tells its mates of it in each recall and seal. A loss is dated by the latest that any of them knows.

| Option | Why not, or what it costs |
|---|---|
| Each keeper goes by its own stored time | Two wiped keepers with slow clocks are a quorum, and admit the ID without the survivor |
| A stored time counts for ever | One wild clock, years before, would refuse clients' own IDs for good after a loss |
| **It counts for a day of running, and a mate's is never passed on** | Chosen. One unsynced record an hour at each keeper, and 9 bytes in those two messages. A clock that was fast in the day before a loss bars own IDs for that much longer |

**What is left** is a known issue: no keeper of the group has a right clock, or had one within a day before the loss, less what the ID was dated ahead. We first made that an assumption, by these two runs:

- In one, all keepers are backed up, and run on for two days. They admit a client's own ID. They are then restored with their clocks, which stay two days slow. Two days later the client repeats its submission.
- In the other, the keepers are restored just after the backup, with right clocks. A client makes the ID two days later, and submits it for the first time.

The keepers have the same disks, and get the same messages at the same readings of both their clocks. A longer wait is beaten by older backups. So we concluded that only to refuse clients' own IDs in that group for good would do, and with them any issued ID whose keepers restart before its submission. That would fail the second run, in which nothing is wrong, and break programs that follow 0.6.0's documents after one restore and for ever.
A survivor that has been down for those two days is the same as a backup. One that has run for over a day since its clock went back is the same as one whose fast clock was put right, which is the second option above.

**A review rejected that proof.** An assumption needs a case where no refusal or wait would do. The two runs show only that the keepers cannot tell by themselves. The assumption's words also left out that an ID dated ahead shortens the day. So it is withdrawn, and its test is an expected failure in `known_issues.rs`. The options were:

| Option | Would it do? |
|---|---|
| After a lost quorum, refuse clients' own IDs until an operator states the time | Yes. The operator is there already for an acceptance, though not for a loss outside the root |
| Date the loss by other hosts' clocks too | Built since, for [the steward's own](bugs/slow-keepers-admit-id-beside-right-clock.md). Any host's would let one fast clock lengthen everybody's refusals |

The same pair shows why a submission cannot always get `expired`. An ID below the mark is a released one under clocks that went back, or a new one after clocks that were fast. `conflict` is true of both, so the guarantees now say that.

## A group with no voter left

Cases 6:1466 and 6:1467 leave one host, whose backup has no vote in the root. The refusal said to start a voter with an empty disk, which takes its key.
Now the accepted host takes the root once all its voters are declared there, and the chain gives any other such group to one host. That needs no new field: a lone voter that starts a generation without its copy dates a loss. The generation's number skips 1,024, past any that the lost voters chose.

## Two seeds that failed under the sketch

The sketch failed seeds 1261 and 1310 of 2,000, where 0.6.0 failed none. With every message traced, neither sent a record back. The settling write had only shifted the timing.

| Seed | Cause |
|---|---|
| 1261, a false `host_lost` | Five founders were restored or had been down since the first epoch, and the sixth was down. They knew none of the newcomers, so a newcomer's steward found one silent. That is the known issue of a host that has missed the growth |
| 1310, a wait without end | A former receiver's disk was in doubt when a source went missing. The search counted on that disk for a host timeout, and nothing searched again. That was a bug of 0.6.0, now fixed |

## Clocks and the mark

A keeper used to trust its mark only for IDs that its clock found old, or that most of its tombstones came after. So clocks that went back could admit an ID again. It now always trusts its own mark and its mates', and that inference is gone.

The keepers have the same disks and clocks whether the clocks have gone back, or were fast for 200,000 releases and are now right. So in the second case a client's own ID is refused too, with `conflict` and not `expired`.
Remembering the gaps between dropped dates would admit some such IDs, but none once the clocks have been fast for longer than their lead.

The release of an unused ID from over a day ahead promised a tombstone that keepers dropped when they had too many. It is now refused, as its submission is, and every other such tombstone is kept.

## A dispute that stays

A live coflow is disputed if a keeper that has dropped later tombstones lacks it, and the others have restarted. If it was released, missed by one and forgotten unnoticed by two, the disks are the same. So a fix needs a new fact, and we found none that is both safe and whole:

| Fact | Why not |
|---|---|
| When each holder was last sure, against when the dropped releases were made | It compares two hosts' clocks, so a wrong one could undo a release |
| A mark on long-lived records, whose tombstones get a queue of their own | Two more writes for each, a second mark through every recall and move, and the same dispute once that queue overflows |
| The keeper lists the live IDs below its mark | It passes the test, which deletes one record by hand. It does nothing for a keeper that missed the coflow |

We had thought that no restored disk leads there. One does, if its backup has dropped other groups' tombstones and is from before it voted in this one. A tenure now records that it is the disk's first in its group, and such a disk is stocked like an empty one.
What is left is a keeper that has missed a record for as long as it took to drop later tombstones, or a backup from an earlier tenure in that group. The test's own state takes a deletion by hand. A list of live IDs would pass it, and help neither.

## A wiped quorum, as it stood in 0.6.0

Two wiped voters of three, beside one that missed the growth, see what they would if the cluster had never grown. Beside one that missed an admission, they see an unused ID. So only an operator can tell, and waiting for one would do:

- Promises on the root would say whether the disk was empty, and a term with a quorum of those would wait for `restore accept`. Empty disks vote in no other group until the root has answered.
- In a cluster of five, or of more than six, another group can lose its quorum while the root does not. Its keepers would need a record of an acceptance that is later than their loss.

The first was tried, in about ten lines. A voter said so if it had lost state, was unconfirmed and had no acceptance. The tests of the old generation and of `not_found` then ceased to show their bugs.
Seven other tests of the control plane failed, and were not worked through. `any_number_may_forget_while_one_keeper_remembers` expects the recovery with no operator. But `founders_may_restart_at_any_point_of_declaring_one_that_never_ran`
wipes no disk, so the rule also stops a cluster that has lost nothing. [wiped-root.md](wiped-root.md) has the rule that was built.

The cost is that such a cluster stops, where in 0.5.0 it recovers by itself. After the acceptance the ID is still `not_found`.
To refuse every ID from before the loss instead needs that loss's date, and a fast clock at that moment would then shut out clients' new IDs.

## A twin at one address, and a restored keeper

[one-key-two-machines.md](one-key-two-machines.md#one-address) has the argument. The four voters see only a restart beside a dead host. To refuse there is to refuse a case that the table allows.

## Snapshots of all keepers

Let every keeper go back to a snapshot, with all else on its machine. Each then has the bits that a power cut at that time would have left, and its clock shows only that the cut was long. A rule that refuses here refuses after every power cut, and no wait brings news.
Only state outside the snapshots can tell: `restore mark`, or a host that did not go back.

If only the disks go back, the `witness` file is such state. It now changes only with a move. To show a forgotten vote it would have to be written before each vote is sent, for each disk. That is possible, and is not built.

## Lines

The two rules and the gauge add 370 lines to the protocol, and delete 68. The trusted mark adds 66, and deletes 59.
