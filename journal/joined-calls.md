# Opening, adding and sealing in fewer rounds

**Kept: an opening may bring its first batch, and a batch may seal. The first takes a short open stage from 1.8 or 1.9 times one call to 1.3 or 1.4, and the second saves six syncs and hardly any time.
Three separate calls still miss the target of 1.3. Even with both of their spare rounds removed, unsafely, they take 1.3 to 1.6 times one call.**

## The floor

One call has one round of the keepers on its path, after the bytes' own sync. Three calls have five: the opening's promises and its write, the batch, its sums beside the bytes, and the seal with the verdict.
Each call must be durable before its answer, and the next waits for that answer. So three rounds stay whatever the design, with two more trips to the client. Only the promises and the batch's write can go.

## Each design alone

`scripts/stage_cost.py` on three cores of a very busy machine, with no LTO and stores on a disk. Two runs of 160 stages of 100 kB, in turn. Trust the counts more than the times.
*Exact* is the control plane's test in virtual time, where a sync takes ten hops and computing takes nothing.

| | Median, ms | Over one call | Exact | Syncs | Wake-ups |
|---|---|---|---|---|---|
| One call, the median of four clusters | 6.0, 5.4 | 1 | 1 | 17.7 | 160 |
| Open, add and seal | 10.6, 10.1 | 1.8, 1.9 | 2.33 | 37.5 | 287 |
| **The opening brings the batch** | 7.9, 7.7 | 1.3, 1.4 | 1.33 | 25.7 | 212 |
| **The batch seals** | 10.4, 9.5 | 1.7, 1.8 | 2.33 | 31.3 | 230 |
| No promises for an empty opening. Unsafe | 9.9, 8.8 | 1.7, 1.6 | | 31.5 | 248 |
| The batch is shared at once, and written with its sums. Unsafe | 9.2, 9.6 | 1.5, 1.8 | | 31.5 | 249 |
| Both of those | 7.8, 8.6 | 1.3, 1.6 | | 25.5 | 222 |

The unsafe ones are in `7d0f51c1`, and `f89145e3` removes them. We had expected the sealing batch to save a round. But the write that it spares, that of the sums, was already hidden behind the bytes.

## What was kept

An opening with a batch is a [draft](duelling-drafts.md) that is not sealed. Its bytes move beside the promises, and its sums share the admission's write. A draft's bytes are safe to move early because they lie under a ticket that no other draft has.
So the register, the members and the disk have no new rule. A repeat must have the same batch, and an independent coflow cannot start so, since its members refuse each batch on its own.

**It helps a client that has a batch when it opens,** such as a scheduler that hears of its tasks' output. The Spark plug-in and `Exchange` open before any task has run, and no task knows that it is the last, so they use neither form.

The soak uses both from seed 6,500,000,000. Of 1,500 such seeds two failed, on coflows that were opened in the old ways: one had four keepers lose their state, and one was refused after a wild jump of the clocks.
With both forms turned on for all seeds, 400 with lost quorums and the first 400 passed. On seven real daemons, 1,686 such stages were complete and had the right bytes, amid 59 kills and pauses.

## No promises, if every keeper votes

[A first write with no promises](writes-of-a-stage.md#no-promises-for-an-issued-id-unsafe) had two chosen values when a quorum sufficed. We tried the model again with a write that counts only once all keepers have it. It is in `bfbe13b6`, and `06a4997d` removes it.

| Terms that write with no promises | Three keepers, of which one forgets |
|---|---|
| One, as for an issued ID | Safe with recall, with backups and after a power cut. So are four keepers of which two forget |
| One, which may write again before all have voted | Two chosen values, with recall |
| Two, as for a client's own ID | Two chosen values |

So an issued ID's opening could save a round, a tenth of the three calls. That was not built. It would wait for the slowest of six disks, and [promises have other jobs](writes-of-a-stage.md#no-promises-for-an-issued-id-unsafe) that the model lacks. Six keepers and moves of a group were not searched.

## Why a later batch waits for its write

Flows are named by ticket, batch and index. If a term dies with a batch shared and unchosen, the next cannot know which hosts have it, and may give its number to other flows.

| Design, on paper | Why it was not built |
|---|---|
| Receivers keep early bytes in memory until the batch is chosen | Their sync then follows the batch's, so as many syncs are in a row as now |
| Only senders hear early, and offer nothing | It hides only the opening of the sources |
| The first batch takes a new ticket | Clients and checkers know an admission by its ticket. The opening that brings its batch gains as much |
| An issuer gathers promises for IDs ahead of time | It needs no new rule. But each unused ID costs four syncs, and an engine's stages are seconds apart |
