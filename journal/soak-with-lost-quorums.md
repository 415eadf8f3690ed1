# Lost quorums in the soak

## The problem

The soak never took more state than the guarantees allow. `control/lost_state.rs` searches the mixes of lost keepers in a quiet cluster, and nothing ran them beside other faults and unruly clients.

## What a seed does

It waits until every founder knows of its cluster, takes backups, and up to 4 s later strikes a quorum or more of one group. Half of the time it first cuts the survivors off. Only spares are destroyed, so no job names a host that is gone. Membership does not otherwise change in these seeds, so the groups that lose a quorum are known exactly, and `conflict` in any other is a wrong answer.

A checker could have excused everything that began before the loss. It excuses two answers instead: `conflict`, and a release with no verdict. Every other check still runs on the same coflows.

Two excuses were added after false alarms:

- A backup brings back a copy that its host had rightly deleted, and the host deletes it again. That is no deletion of a last copy.
- A wiped host with a missing disk is silent on purpose, so it may be blamed. That also explains the two seeds that we traced of those from 4,000,000,000, where 0.6.0 fails 2 of the first 200.

## What it found

| Code | Seeds that broke a promise | How |
|---|---|---|
| Before a lost quorum was dated | 61 of 150 | Denials, second tickets and second verdicts, and a few faults of the soak's own |
| With that and settled verdicts | 81 of 250 | No denial or second ticket. About 60 reads waited for ever, 17 new IDs got `conflict`, and one coflow lost its `conflict` |
| With the fixes below | 6 of 300 | Four calls that wait, one copy that is not repaired in time, and one record that stays |

- **The release of a coflow that had gone back said "failed"** to a client that had heard "complete". It now gives no verdict.
- **A reader waited for a flow that no sender could send.** Only a verdict ends such a wait, and none comes. It now gets `conflict`, as it does at a host whose coflow has no record left.
- **An issued ID got `conflict`** if another host's submission overtook the issuer's word to the keepers. That host now repeats it once.
- **A second copy with no room failed a coflow that had gone back,** which then took calls again.
- **The procedure works only at a voter of the root.** The soak's operator first chose any host.

## A second round

| Code | First seed | Seeds that broke a promise | Lost data or a wrong answer |
|---|---|---|---|
| Before | 5,000,700,000 | 28 of 1,000 | 3 deletions, 1 denial, 1 `released` and 4 false conflicts |
| With the first fixes | 5,001,000,000 | 6 of 1,000 | 1 read of replaced bytes, and 1 `data_lost` beside a copy that nothing could prove |
| With the next | 5,001,000,000 | 9 of 2,500 | None |
| With refilled groups | 5,002,000,000 | 5 of 2,000 | 1 verdict that was given again, 1 such `data_lost`, and 1 failure told in place of a saved flow |
| With counted promises | 5,003,000,000 | 4, in a run that was stopped after about 1,200 | None |
| With no loans | 5,004,000,000 | 1 of 1,000 | 1 flow that was stored twice |

[lost-quorums.md](lost-quorums.md#what-a-surviving-record-may-not-do) has the rules. Three kinds of wait were the product's: a reader at a relieved receiver, one at a holder whose record is gone, and a holder that had asked another too early.

Four faults were the soak's own:

- It started a restored host a second time with no crash, so calls there were never broken. That was about a third of the waits.
- It did not count a destroyed voter as having lost state, and so lost a quorum in a seed that allows none.
- It took the ticket in a withheld release for a second admission, though that was a draft from before the loss.
- It took `data_lost` for false beside a copy that nothing can prove. It now excuses that if the error says so.

## A settled record can lack holders

Seed 5030001246 gave `data_lost` for a flow that a host still had. Its verdict was settled, so it stood. But a repair had made another copy afterwards, and only the lost keepers had listed that.
The holder asked for its share 0.4 s later, and the next read worked. A script with that holder paused shows the same every time: `restored_record_calls_no_moved_flow_lost`.

Waiting would not do, since nobody knows whom to wait for. So a search under a record from before a lost quorum never ends in `data_lost`: it gives `conflict`, which says to read again once all hosts run. A cluster that has only ever had one host is exempt.

## A dropped batch that comes back

Seed 5030005902 ended a daemon with a panic. A record that has gone back doubts its drops, so shares then have a dropped batch's reroutes too. A member took every reroute below its latest for one that it had had. It skipped the change that gave it a source, and applied the one that took that source away. It now keeps the position for each batch.

## A third round

The old seeds had moved, so we ran fresh ones from 5100000000 and traced every failure, with each control message printed. The code before this round failed 10 of its first 5,700 or so.
Few of the causes need a lost quorum. It only makes old disks and lost proofs common. Seeds move with any change of the packet stream, so these hold only for the code that each was found on.

| Seeds, from 5100000000 | How it showed | Cause | Fix |
|---|---|---|---|
| 810 | A flow was stored twice | Its receiver had closed the coflow at a failure that the record forgot. An order to feed another host opened that ticket again, with no flow counted as saved | [Such a record moves no flow unasked](lost-quorums.md#what-a-surviving-record-may-not-do) |
| 10636 | `data_lost` beside a sound former copy | Wrong bytes from the source made the holder distrust every place | It distrusts only the host that a search named, and that then sent wrong bytes |
| 1371, 4300 | A read spun | A share brought its reading. The receiver asked to have that recorded anyway, which a record that has gone back refuses | A share's readings serve their readers |
| 1039, 4479 | A read waited without end | Another holder listed a copy that it could not prove, and so never sent. It asked the flow's siblings only for readers of its own | It asks them whenever the source has other bytes, and lists what it has failed to prove |
| 26178, 27130, 30474 | `unavailable` for good | A holder's unproven copy kept it from taking a former copy, and it ignored that one's digest | The digest is one more candidate for its own sum. If none fits, the read ends |
| 11214, 11530, 12313 | A copy was never repaired | With a changed source, only a reader made a holder search | It searches by itself, and again while a place is out of reach |
| 23303 | A read waited without end | A proof of an old question replaced the search for the new one, which then got no answer | A new question ends the old proof |
| 11137 | A read with `anywhere` never ended | A holder kept its refusal for its own patience, and the borrower's was longer | It keeps it for each loan that has asked |
| 4168 | A host counted as having lost state for good | A write mended its last register, and only other events reviewed the loss. That could also have made up a lost quorum | Each change of a register reviews it |
| 4200800958 | An issued ID got `conflict` after fast clocks | Its submission overtook the issuer's word. We had filed it as a documented refusal | It is repeated once, as after a lost quorum |

Each has a test that failed first, but for 23303, 4168 and the order of answers in 30474. Five attempts at a test for 4168 passed without the fix, and were dropped. Seeds 3530 and 5672 were stuck reads that passed after these fixes, and were not traced to their ends.

| The soak's own faults | Now |
|---|---|
| 702: a handed-over receiver's reroute gives `conflict`, as `docs/copies.md` says | Allowed if that host was told to move its flows |
| 5339: a settled record forgot a move, so the former holder fetched its flows again. The heir had been restored, so that was needed | Allowed for flows that were given up before the loss |
| 22437: a release showed a draft that had lost its race with no member | A draft is known by its time too |
| 17216: `host_lost` for a source that is a saved flow, whose loan had no room | Allowed once that refusal has been judged true. The manual now says so |
| 6500000015: a host was full, but one of its coflows was a copy that it only fed | That one is counted |
| 6500001340: three keepers went back unmarked beside an absentee, which breaks A1 | The third keeps its disk |
| A client's own ID after fast clocks | `conflict` is allowed if more later IDs exist than a recall brings |

### A hung disk

"A receiver whose disk had hung gives the coflow's failure for a flow that it has" did not come back in 30,000 seeds. We guessed its cause by reading, made three disks hang in every seed, and it showed once in 1,500.
The flow's last write began before the failure and ended 7.6 s after it, and the hosts that had saved it in time were wiped. So the read got what 0.6.0's manual promises: it "fails if the coflow fails first". The checker allowed such a write 5 s, and now allows it the hang.
The bytes stay, and are served after a restart, which a test shows. To serve them sooner, the transport would have to follow a closed coflow's writes. That is not built.

A review put this back among the known issues. The cause is a guess, since the first seed was never traced. And `docs/api.md` says that a failed coflow's saved flows can be read, so the test pins a bug, and the wider excuse hides it from the soak.
It is [fixed since](bugs/failure-hides-flow-that-its-disk-syncs.md), and the excuse is gone.

### Narrower excuses

A review found the excuse for a client's own ID too wide, since it begins at 1/64 of the tombstones, where the manual had said three quarters. By the code, 1/64 is the real threshold. A recall brings only the latest 4,096 tombstones and those that are not old by the clocks. The keeper that asked then doubts every earlier ID, though its mates still have the rest. So a sound ID is refused early, which is a known issue again.

That excuse and four others [were narrowed](changed-tests-of-0.7.0.md#with-the-third-round-of-lost-quorums). Afterwards none failed of 1,000 fresh seeds with a lost quorum, from 5200000000, nor of 500 with spares, from 6500200000. So few seeds would often miss faults as rare as those below, whose three seeds still fail. Seeds 5339, 17216, 22437 and 6500001340 pass, but we did not check that they still reach their excuses.

## What is left

| Code | Fresh seeds | Failed |
|---|---|---|
| Before the third round | About 5,700 with a lost quorum | 10 |
| With its first fixes | 3,000 | 5 |
| With later ones, in eight builds | 24,000 | 6, all traced above |
| With all | 4,000 | 1 |
| With all | 1,500 with spares | 2 |

The last two rows are of eb8135e1, or of its parts just before that was merged. The search for lost state passes every case there.
The other ranges had only the tests' seeds, and one run that was stopped. Their old failures no longer show at their seeds, but for 4200800958, so 6000000230, 6000000430, 6000000951 and 4200800574 were not traced.

| Seed | What is known |
|---|---|
| 5100039225, 6000100763 | A stuck read. The other holder gets each order, and neither sends the flow nor gives it back. Our guess is that it counts the flow as still on offer, and so ignores the order, while the receiver has dropped that offer. In the second, wrong bytes from the source had just been deleted |
| 6000100021 | A saved batch is lost, and its source is a saved flow on a host that never answers. Reads give `host_lost` for good. Not traced |

The goal of 100,000 clean seeds is not met. Lost quorums do not yet meet joins, leaves or the destruction of a host that jobs name.

## The seeds of 2d06bebc

Ten of 9,000 fresh seeds failed on 2d06bebc, and so did ten that the records name. To see which causes outlived the third round, we applied its fixes in the members, the searches and the keepers' votes to 2d06bebc, and left out all that changes other packets. A seed then runs as before until one of those fixes acts, which may be before its failure.
That overturned two guesses from reading the traces: 5076000719 and 4276000119 looked like cases that had been fixed, and still failed.

| Seeds | How it showed | Cause | Now |
|---|---|---|---|
| 5076000719 | `data_lost` | A search passed over a relieved receiver that a backup had given its flows back | [Fixed](bugs/search-passes-over-relieved-receiver.md) |
| 5076000876 | `data_lost` | Wrong bytes from the source made the holder distrust a copy on the same host | Fixed in the third round: `wrong_bytes_from_elsewhere_do_not_discredit_a_former_copy` |
| 4276000119 | A stuck read | A loan asked one of a host's two copies twice | [Fixed](bugs/loan-asks-one-copy-twice.md) |
| 5076001321, 5020002991 | A read spun | A reading was to be recorded under a record that had gone back | Fixed in the third round: `a_reader_is_answered_whenever_the_quorum_is_lost_as_its_reading_is_recorded` |
| 4200800574, 5020001400 | A stuck read | A holder listed a copy that it never sent | Fixed in the third round: `a_read_does_not_wait_for_a_copy_that_its_holder_cannot_prove` |
| 5076000078, 5003001094 | The same | The same | The read ends, with a `data_lost` that names the copy and `tagflow rescue`. In the first, no sum could prove it: the rest of its lot and a sibling were lost, and their sources had changed. The checker calls that wrong, unless the copy is an old disk's |
| 5020000366 | A wiped host never finished its recovery | Not traced. It passes with those fixes, of which only the review of a loss at each vote concerns keepers | |
| 1076000922 | `conflict` for an issued ID | Its submission overtook the issuer's word | Fixed in the third round: `an_issued_id_is_then_admitted_though_its_submission_overtakes_the_issuers_word` |
| 4076001134, 3000800280, 4200800958 | That, and `conflict` for a client's own ID | All clocks had been fast, and keepers had restarted. A move without one voter then makes their doubt of earlier IDs lasting | The second is as `docs/failures.md` says, and stays a known issue |
| 1076000638, 3000800295, 5076000240 | `conflict` for a reroute | Its receiver had handed its flows over, as `docs/copies.md` says | The checker was wrong |
| 4276001087 | `host_lost` from a host that ran | A source that is a saved flow had no room on its sender for the host timeout | The checker was wrong: it had judged that very refusal true |

Seeds 5001002324, 5002000809, 5002001736 and 5004000045 no longer failed on 2d06bebc.

### The excuses, reviewed

| Excuse | Finding |
|---|---|
| `data_lost` beside an old disk's copy that nothing proves | It would have hidden a restored host that has its whole lot, which the verdict's sum proves. It now needs that host to lack another flow of the lot. It still does not ask whether the siblings could prove the copy |
| Another ticket in a withheld release | Sound. The ticket must have been seen on a disk or at a source under that ID before the loss, and the answer has no verdict |
| The refusal of a flow that was synced near or after its coflow's failure | It hid a bug, and is gone. It still excuses the deletion of such a flow |

Of the shelved work's excuses we took three, and narrowed two. A handed-over receiver's reroute may be refused only if the client had heard no verdict. A `host_lost` for lack of room must name the host that refused.
We left out a longer wait for a hung disk, a coflow that the checker cannot see, and `MoveAtRisk`.

### Fresh seeds

The first 1,900, from all ranges, broke no promise. They ran with the fix for late writes, and before the other two.

Seed 4282000157 then failed, just after those fixes. A hung disk had blocked the root for two minutes, in which its stewards beat each other and doubled their rests, up to 16 s. A steward forgets those defeats when a voter or an epoch comes, and a disk that answers again brings neither. So a wiped voter's confirmation waited 12 s in a resting steward's queue, and its group took no new ID meanwhile.
To forget the defeats on any sign that a rival's write was chosen should end that. It is not built.
That was one of 2,300.

Once failed coflows served one version, 5 of the next 3,600 failed:

| Seed | How it showed | Cause |
|---|---|---|
| 4283000269 | A failed coflow's read was refused in the very nanosecond of its flow's sync | The checker's. It now allows the lag between the transport and the control plane, 5 ms, where it had allowed 5 s |
| 4083000244, 83000338 | `conflict` for an own ID | The checker's. We had narrowed that excuse to clocks that are a day fast, and two hours are enough. The dates of the releases alone now decide |
| 5083000370 | A flow was fetched again | A lost quorum forgot a move, and took the heir's disk, so the fetch was needed. This is what `MoveAtRisk` excused. It stays unexcused |
| 4083000257 | A read waited over 10 s, and four coflows with it | Not traced. A lone host near its tenant's quota had restarted with a late disk. It offers the flows to itself, takes none, and reports no holdup |

### Five seeds, traced at 785fc937

| Seed | What happened | Now |
|---|---|---|
| 5077000244 | A release with no verdict showed a draft that had lost its race, and that only a restored keeper had. The reviewed excuse allows a ticket that was on a disk, but the checker did not read keepers' records | It reads them |
| 4083000257 | The flows waited their 10 s for room, from an offer 2 s after the restart. The checker allows 13 s if a status has said so, but no client had asked for one. We had taken that for a host that reports no holdup | It asks, and the status says so |
| 4077000100 | Two founders came back with the first epoch while the third was down, and knew none of the eight hosts that had joined. They heard only each other, and were blamed for 20 s. That is the known issue of a host that has missed the growth. By reading, two such daemons with no `[join]` do not try a caller either, since neither is alone | It still fails |
| 5083000370 | The restored record had a move's copy and not its end, so the receiver fetched the flows that it had handed over. We had written that the heir had lost them. An excuse for just that case left the seed failing, since the heir's backup had the flow | It still fails. Only bytes are wasted |
| 4282000157 | It passes at that commit, so its wait was not traced again | |

Of the fresh seeds, 4091000258 and 4091000588 showed [a false cause](bugs/refuser-is-said-to-leave-with-flows.md), and 91000587 more hosts that had missed a growth.

In all, 7 of about 10,700 fresh seeds failed, in all ranges and on four builds. None lost data or gave wrong bytes. Seed 4091000934 was that false cause again, and 4091000804 [a wait for a drained steward](bugs/verdict-waits-for-drained-steward.md). Two of the last 3,300, just before 3622c62f, were only glanced at:

| Seed | What shows |
|---|---|
| 93000277 | Two hosts restart on copies as their groups shrink to three voters, and wait for `restore accept`. Our guess is that the soak took more state than it may |
| 4093000071 | A leaver's backup returns after its removal, and a coflow fails with `host_lost` for that host's flows |

### The copy of an unfinished move

A move from an open coflow takes some flows of a lot, and a sender restarts. The receiver, a sibling's holder and the sources are then lost. The heir's copy is right, and its read gives `data_lost` with a pointer to `tagflow rescue`.

No rule can do better with what is stored. Had the receiver been wiped before the restart, and the source rewritten during an unanswered call, the heir would have the same bytes and they would be wrong. The two records differ only in sums whose other terms are lost.

| Option | Result |
|---|---|
| A move records each flow as a reading, as a loan does | Built, in "Record each flow that a move takes from an open coflow as a reading". The read then works. But a stand-in's other bytes fail the coflow, after only a drain and a lost sender: `a_stand_in_may_send_other_bytes_for_a_flow_that_has_been_moved`. Removed in "Record no reading for a move" |
| The heir stores the terms that the receiver vouches for after the verdict | Not built. It misses a receiver that dies with the verdict |
| The log has each flow's term for a source that is opened again | Not built. It would do, for a new kind of entry and 16 bytes for each flow of a sender that restarts |

The goal of 30,000 clean seeds is not met.
