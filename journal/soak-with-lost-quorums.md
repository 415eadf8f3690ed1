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

## What is left

Seeds move with any change of the packet stream, so these hold only near the commit that wrote this.

| Seed | What is known |
|---|---|
| 5020000366, 5020001400, 5020002991 | A wait for the operator stays, and two reads are stuck. They are the only failures among 3,000 from 5020000000, on the code that also [ends the holders' waits](bugs/holders-wait-for-news-that-never-comes.md). Not traced |
| 4200800958, 3000800280, 3000800295, 4200800574, with no lost quorum | Two new IDs get `conflict` for forgotten releases with later dates, a reroute is refused as in 5003000463, and a read is stuck. They are the only failures among 3,000 in the other four ranges, on that code. Not traced. 3000700241 and 5001000890, which waited, pass there |
| 5003001094 | Two holders have copies that neither can prove. Each answers `unavailable`, and names the other |
| 5003000463 | Before its loss, a reroute of a receiver that has handed its flows over is refused. The checker does not allow for that |
| 5004000045 | A saved flow is stored a second time after the loss, with no deletion between. Not traced |
| 5001002324 | Holders lack different flows, whose source has changed. Each rests on the sender's answer, and asks again only when another has all |
| 5002001736 | The lost quorum had let a leaving receiver give its flows up, and the surviving record has the flows sent again. The check of P3 does not allow for that |
| 5002000809 | A receiver whose disk had hung gives the coflow's failure for a flow that it has. Not traced |

The goal of 100,000 clean seeds is not met. Lost quorums do not yet meet joins, leaves or the destruction of a host that jobs name.
