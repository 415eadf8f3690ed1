# A stage's messages, records and syncs

**Kept: a batch's sums share one write, a seal shares the verdict's, bytes wait for no member's record, and word of an issue rides on the submission.
Opening, adding and sealing fell from 43 syncs to 37, and still take 1.8 times one call, for a target of 1.3. A lone stage's 18 syncs are as they were.**

Two larger designs were built and removed. One has two chosen values in the model, and the other has a worse tail.

All figures are from eight daemons on four cores of a busy machine, built with no LTO, with variants in turn for 200 stages each. Counts compare well, and times only roughly.
[cost-of-a-stage.md](cost-of-a-stage.md) has the earlier work.

## What a lone stage does

Two senders and two receivers, 100 kB, a client's own ID, and a wait for the verdict. The steward was a sender and a keeper, and both receivers were keepers. The release came 50 ms later.

| Step | Datagrams | Records at each host | Syncs | Needed for |
|---|---|---|---|---|
| Shares, and requests for promises | 4 | `Member` and `Charge`; a keeper's `Slot` | 4 | One history, and a recall's soundness |
| Members' first reports, and promises | 6 | | | A refusal that records nothing |
| The bytes | The transport's | A sender's `Notes` | 2 to 4 | P1 |
| Sums and last reports | 2 | | | One version |
| Admission and verdict in one write, and votes | 10 | `Batch` and `Slot` | 6 | P2 |
| The verdict to receivers | 2 | `Admitted`, and `Member` erased | | A read with no question |
| Release, and votes | 6 | `Slot` | 4 | P5 |
| `Leave` and `Final` | 6 | `Final`; the others erased | | Freeing bytes |
| Bare acknowledgements, each after a timer | 12 | | | The link |

Only the records of keepers' votes are waited for. The others ride on later syncs. A coflow that is not released within half a second takes one more write, to settle its verdict: ten datagrams and six syncs, off every client's path.

In a profile, delivering messages and advancing stewards were 12% of all samples, and the control plane's sends 11%. So fewer events would help, and cheaper ones little.

## What was kept

| Change | Its own gain |
|---|---|
| **Sums wait up to 4 ms for the rest of their batch's.** The first sender's took a write that answered no call, and the others' waited for it | One round and six syncs of a batch with several senders |
| **A seal whose client waits is held for 20 ms,** as an admission is | The same, when the bytes are saved within that time after the seal |
| **Bytes wait for no member's record,** since frames name their coflow | Half a sync here, where receivers sync a promise anyway. It should be one for each receiver that is no keeper |
| **Word of an issue waits up to 4 ms** for a datagram to ride on | An issued ID takes no more datagrams than a client's own, where it took five more |

The first three together, with stores in memory:

| | Before | Now |
|---|---|---|
| One call: ms, CPU in ms, syncs | 2.99, 9.2, 17.8 | 3.18, 9.8, 17.3 |
| Open, add and seal | 5.83, 15.5, 43.3 | 5.76, 14.8, 37.0 |

On a disturbed disk the second row was 14.2 ms before and 10.1 now. The first row's change is within the noise between clusters.

## Why open, add and seal miss 1.3

One call has one round of the keepers on its path. The three calls have four: the opening's promises, its write, the batch's write, and the verdict. The sums' write goes beside the bytes.
A round is about a quarter of the one call, so 1.3 allows one more. Two of these would have to go:

| Round | Design | Outcome |
|---|---|---|
| The promises | None for an issued ID | Unsafe, as below |
| The batch's write | Share a batch before it is chosen | Not built. A later term may give its number to other flows, and a receiver's disk does not say which it has. Its sums could tell at the verdict, but not before an early read |
| The same | Have senders sum while the batch is written | Not built. The bytes still wait for that write, and the sums' write is already hidden |

## No promises for an issued ID: unsafe

The issuing boot wrote once in a round 0, below all others. Commit 1522703a has it, and c2aaf765 removes it. It took a stage from 17 syncs to 13, and an opening to one round.
It passed the control plane's tests, the search of lost state, and 520 seeds of the soak with no lost quorum. **The model breaks it as soon as keepers recall,** with three keepers of which one forgets. We read the race from the rules, since the search prints no trace:

1. Keeper A accepts the write, and loses its disk.
2. It recalls from B and C, which the write has yet to reach. They have no trace of the ID, so A is sure that it never voted.
3. Another term has promises from A and C, and chooses its own value.
4. The write reaches B. With A's forgotten vote that is a quorum.

So promises do two jobs. They show that no value exists, which an issuer knows. They also leave a trace at a quorum before any vote, which is what keeps A unsure in step 2.
Votes that carry the keepers' [view of boots](new-ids.md#recall), and count together only if those agree, should close this race. That was not tried, and needs a way on when views differ.

The design had other costs. Promises are how a term hears that keepers are full, that the ID is old, or of a lost quorum that its record must name. So keepers had to turn such writes away, and a later term to judge one that a minority held.
While the right to round 0 had no end, a repeat of an expired ID moved its bytes and left them unclaimed, in 15 seeds of 200.

The same for any ID would need one fixed quorum to accept, so one slow keeper would cost two more rounds. We did not build it.

## Writes to a quorum only: a worse tail

For its first half second a term spoke only to the four keepers that had promised, and asked the others if those were 4 ms late. Commit def2d2f9 has it, and 6c342928 removes it.

| | All six | Four |
|---|---|---|
| One call in memory: median ms, CPU in ms, syncs | 3.18, 9.8, 17.3 | 2.90, 9.0, 15.4 |
| On a disk that others load: median, mean and 90th percentile, ms | 4.9, 6.3, 11.5 | 4.9, 8.4, 15.9 |
| Another such run | 6.6, 8.0, 12.6 | 7.4, 9.7, 16.4 |
| Open, add and seal in memory: syncs | 37 | 27 |

The slowest of four syncs is far later than the fourth of six when disks are busy, and real ones are. A fresh verdict also had no slack. To spare keepers only while their votes are even would save CPU only when there is plenty.
It was not run on `volleys` or `disk`.

## What to try next

A quarter of the datagrams only acknowledge, and each wakes two hosts. A reply already carries its request's acknowledgement, so its loss makes the asker repeat. Its own acknowledgement could then wait far longer than 4 ms,
as could those of `Leave` and `Final`. That helps where two hosts talk again soon, and not in a large fleet.
