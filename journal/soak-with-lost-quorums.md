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

## What is left

`a_lost_quorum_leaves_no_call_waiting_and_nothing_behind` has the six seeds. In the first, the record names a receiver that has given its flows up, and reads there answer `unavailable` for good. The others are not traced.
Lost quorums do not yet meet joins, leaves or the destruction of a host that jobs name.
