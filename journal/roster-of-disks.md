# A start is whole only with every disk on its roster

## The problem

A record is synced to any one of a host's disks. So a start that lacks a disk may lack a vote, and must say so.
0.6.0 looked for signs of a loss, and called all else whole. It also merged its list of expected disks by union, so an old journal brought back a disk that had been removed.
Eight known issues came of those two: three second verdicts or denials, and five false losses or waits.

A seeded search (`crates/store/tests/store/roster.rs`) found more of both kinds. Its first version failed 69 of 512 seeds on 0.6.0's store: 16 were lost with no cause, and 53 were called whole without a record.
Most or all of those 53 were the judge's own fault, since it overlooked records of the present boot. It was mended after the store had changed, so we have no true count of that kind.

## The rule

The header has a *roster* of disks. A start is whole only if each is here, with its own journal: no copy, and nothing that its marks or its later frames show to be missing.

| Question | Options | Choice |
|---|---|---|
| How is a removal remembered? | 0.6.0 retired the disk's ID, which a dead disk cannot lose. A tombstone for each disk and start grows with every start | Each entry has the version that made it. A journal that covers that version and lacks the entry has struck it off. This is an observed-remove set, whose clock the ancestors already were |
| And a loss that was noted? | To strike it off too hides the loss from a fork, whose records lack the note | The entry stays, as given up. A fork that still expects the disk notes the loss again |
| When is a disk entered? | In the start's first snapshot, as 0.6.0 did. A kill then leaves a name that no disk bears | After its own journal bears its ID. No record is reported until every working copy has the entry |
| Is each entry renewed at each start? | That doubles the snapshots of every start on several disks | Only at a start that is not whole, since only then can a fork be unseen |
| What is a moved journal? | A keeper with mates used to go on without it | A missing disk: the keeper recalls only from mates that vouch |
| What of a disk that 0.5.0 used, and that is gone at the upgrade? | 0.5.0 recorded removals by path and disks by ID. To count one against the other lets a dead disk that was given up earlier excuse one that is lost. To call it lost bars open coflows for good | It is awaited. Mates end that by themselves, and a lone keeper's error names one command |

## Forgetting

A keeper that awaits a disk cannot vouch after a power cut. Dead disks that stay listed, and deleted journals, would add up to a quorum of such keepers.

- **To note a loss once mates have vouched** was the first idea. Two keepers whose disks are a few seconds late would then both count as lost, and coflows would answer `conflict`.
- **Chosen:** after a host timeout without the disk, a keeper that has caught up and synced *excuses* it. No loss is noted.
- A host can also excuse a disk that failed as it ran, since it has all that the disk does. So a lone host restarts without a dead disk and with no operator, which 0.6.0 could not.

An excused disk does not know that it is. A later start on it alone could take records, and a third start without it would pass for whole.
So the state directory has the name of each start that no later one has absorbed, and a start that does not know them all trusts no excuse.
A host with no state directory excuses only with its mates' word. Its disks taking such turns is a keeper that goes back with no sign.

## What the search found in the new code

- A start that was killed between a journal's first snapshot and its renaming had entered an ID that no file bore.
- A start checked excuses against the machine's last start, and a late disk's merge did not. The next start then overwrote the name that was unknown.

One seed failed once and never again. We blamed a thread that a dropped store had left on the test's disks, and each start now gets disks that no such thread can reach.
Another, by our reading, was a kill within a removal that left only the fixed mark, which shows a copy. That mark now goes first.

A fault script showed a wrong guess: we took a copy for harmless unless its own disk was awaited. It may stand in for any disk that is not here.

## Costs

| In availability | Before | Now |
|---|---|---|
| A keeper whose journal has moved, while a mate is down | Voted after any answers | Waits for vouchers, as with a missing disk |
| A lone keeper after 0.5.0 removed or replaced a disk in its last run | Went on, or answered `conflict` for good | One command, and nothing is lost |
| `restore accept` before a start that awaits a journal | Noted no loss | Notes it, as it did after the start |
| A power cut, with a dead disk listed on each of a quorum | An operator, and then `conflict` | Nothing |
| A lone host's restart without a disk that had failed | An operator, and then `conflict` | Nothing |

A start that adds a disk, or lacks one, writes up to two more snapshots on each. A disk that is given up unread still counts as lost if no journal names it, since it may have been added while the others could not be written.

The product gained about 700 lines and lost about 190. Of the gain, 70 read format 4.
