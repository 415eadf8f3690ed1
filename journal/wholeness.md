# When a holder is whole

Operators remove one holder on the word that the other is whole. Testers made that word false in five ways, and each ended in `data_lost`: [a replaced version](bugs/replaced-version-counts-as-whole.md), [a hung or dead disk](bugs/failed-disk-counts-as-whole.md), [an unheard holder](bugs/unheard-holder-counts-as-whole.md), and a status that asked nobody.
The obvious fix for each missed the others. All came from one habit: whole was the state that was left when nothing was known against a holder, and a holder answered from its index.

## The rule

**A holder is shown as whole only if its flows make the lot's sum, by a report that follows a probe which was asked for after the call came.** A probe reads one extent from each device that has some of the lot, and looks that each of its files is there and long enough. If the lot has no bytes, it reads a block of some disk's journal.

| Who goes by it | How |
|---|---|
| A status with two copies, and `GET .../flows` | One function, `Crew::holdings_since` |
| A verdict with two copies | Each holder has written all its flows within the last second, or is probed |
| A deletion, or a host's leave | Witnesses read every flow back, as before. They are now probed after that, since the rest of the hearing can take minutes |

The flows of a disk that fails a probe are handed to the member as damaged. So there is no new way to repair, and a false alarm costs a reading and never a copy.

## Options

None of the losers was built. They were judged by what they would miss.

| Option | Why not |
|---|---|
| Probe idle disks every second | Keeps every disk of a fleet awake, and still leaves a second in which the word is false |
| Probe each disk once for all coflows | Needs no look at the index. But it misses deleted files, and one slow disk would put lots at risk that are not on it |
| Read a block of each segment | 800 seeks for a lot of 100 GB, which is longer than a status waits |
| Read the whole lot for each status | Would find flipped bits too, at the cost of the stage itself |
| Call every flow of a hung disk lost | A frozen file system hangs writes and still gives reads. Ten slow seconds would have terabytes read again. So the store first tries two reads |
| Date an answer by its arrival, as before | A report that was on its way counted for a later call. The question's own number now comes back |
| Probe for a status with one copy | No host may be removed on that status, and plain stages would pay |

## What we got wrong at first

"Only a report with the verdict's sum is whole" would have put sound lots at risk. A holder gives no sum while it reads flows back, as it does for every sender that leaves. It now says what the sum would be, unless it holds something against a flow.

## Cost

Six daemons shared four cores of a busy machine, each on its own ext4 image, with stages of nine flows of 20 kB. Times are medians in ms, from three runs of each build.

| | Before | After |
|---|---|---|
| A status with two copies | 0.9 to 1.1 | 2.0 to 2.3 |
| The same beside two writers of 36 MiB stages | 2.1 to 2.7 | 5.9 to 7.4, with a 99th percentile of up to 32 |
| `GET .../flows` | 0.7 to 1.0 | 1.7 to 2.3 |
| Answers that called a sound holder anything but whole | 0 of 37,838 | 0 of 15,448 |

A plain stage makes no probe, and nor does one with two copies that lasts under a second. The machine was too noisy to confirm that by the clock: in four pairs of runs a plain stage took 4.5 to 16.4 ms before, and 5.4 to 9.0 after.

A two-copy coflow whose receiver's disk gives no read for the host timeout now fails, where it completed with one readable copy. A holder with unproven flows now has their senders read their sources, though nobody may ever read those flows.
