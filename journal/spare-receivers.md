# Spare receivers

A stage waited for its worst receiver. A dead one cost the host timeout unless the client followed the troubles and rerouted, a full one failed the stage, and on 4,250 hosts five sixths of a wide stage was the tail of a few slow ones. With `spares`, the steward gives such a receiver's flows to other hosts. [spares.md](../docs/spares.md) says what a client sees.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| What moves the flows? | The reroute, in a log entry that says that it is the steward's own. Takeovers, former receivers and a client's racing reroute needed nothing new | A second mover |
| A receiver that is bad already | The batch is logged with the spare in its place, and with a digest of what the client sent, so a repeat still matches | A reroute for each batch. A coflow has 1,000, and each deals the log again |
| Which spare? | The steward first asks the candidates for their room. No entry goes back to a host that has had it, so a wrong choice uses a spare up | Hearsay alone, which is seconds old. Only admission relies on it |
| A steward that is cut off | It moves nothing until a write to its group has shown that it is not the one, and pauses between moves. A rack's hosts leave in one reroute | A move for each silence |
| What is far too slow? | Half the peers have finished, and at the receiver's pace a spare would end sooner. Pace leaves out the time that it waited for sources | A fixed rate, or a multiple of the median time, which blames a receiver for its share of bytes |
| Who waits for room? | The member, which defers the offers. Independent batches get room in the log's order | Any batch that fits: two batches could each hold what the other lacks |
| Reading at a full host | An open coflow's member leaves room for a loan, and otherwise the read names the spare | Loans beyond the quota |

## Measurements

These are single runs of the quick profile, with daemons as processes on four cores of a busy machine. They show sizes, not rankings. Times are in milliseconds.

| Case | Result | Target |
|---|---|---|
| Light load, no fault | Mean 22 and p99 125, against 25 and 129 without spares. No moves | No harm |
| Light load, a receiver is killed | The worst stage that it was in took 193. The calm run's worst took 130 | 300 from the death |
| Light load, a receiver is long dead | p99 94 | Near the calm p99 |
| 60% load, no fault | p99 3,357, against 3,266 without spares. No moves | No harm |
| 60% load, a receiver is killed | 273, 434 and 555 from the death, for stages that take 124 to 250 when calm | 300: **missed** |
| 60% load, one stutters | 295 to 387 | |
| 60% load, one is long dead | p99 2,362 | Near the calm p99 |
| A disk fills under a stage of 4,178 | Moved 113 to 127 after it filled. Done in 5,613 to 5,870 | 1,000 more than calm: **missed** |
| Saturated cores, no fault | 12 to 23 healthy receivers moved, in 461 to 1,167 stages. Those stages took about twice as long | No harm: **missed** |

Both misses under faults are the time to send again, not to decide: an entry moves whole, so what the former receiver had of it is sent twice. Moving only an entry's unsaved flows would split a reader's partition over two hosts.

After the last row, a receiver that is said to be slow must also be three times behind its peers in the same coflow, and goes only to a spare with nothing left to save.

On 4,250 real hosts, at 60,000 stages an hour, the mean fell from 216 to 146 and the p99 from 4,300 to 1,300, with 20 moves from live hosts. One stage of 4,050 by 200 gained nothing: 10,300 against 9,800. Both were before that change.

## Wrong guesses

- A receiver that waited for a late source looked slow, and was moved for its sender's delay.
- A read asked for the status at each `wrong_host`, to learn whether spares had moved the flow. That slowed reads of coflows with no spares. The refusal now says so itself.
- An entry that a host sends to itself, to keep a file for later batches, was moved from the host that was to send it on.
- A host's own piece of a shuffle was then kept from moving too, and a hot partition could not spread. Only a single flow stays.
- The room for a full host's readers was given up after a moment, so that a coflow which barely fits would not wait. A stream then filled it, and its reader starved. Independent batches now leave it for as long as any is there.

## A steward whose link flaps

This is still open. A chosen write shows that the steward is not cut off, but not that a receiver has had a chance to answer. Questions back off, so all of one peer's can fall in the outages while witnesses and keepers answer in between. On the control tests' network, 4 of 28 rhythms moved healthy receivers (down and up, in ms): 150 and 100, 300 and 100, 500 and 200, and 900 and 400.

The attempt had the hints note when all calls to witnesses were lost for a while, by when the first answered question was *asked*. For two patiences after that, no receiver was left for its silence, unless that had lasted a quarter of the host timeout.

| The while | The 28 rhythms | The fault script, on crowded cores |
|---|---|---|
| Two steps | None moved, and a death still cost under 300 ms | Failed 6 runs of 15 |
| 40 ms | Not run | Failed 1 run of 8 |

Neither was kept. A guess at the cause: answers that span an outage look like strain, which makes the step longer than the outage. No witness is then called, while the link's own suspicion still suffices for a move. The next thing to try is evidence from the link, or a question to the receiver between two writes.

## Rewritten sources

This is still open too. Doing without a rewritten source, as the steward does without a missing one, mends `spare_fails_stage_with_rewritten_source`, and leaves reads stuck. Both such coflows below were unsealed.

In seed 6000000981, former receivers had every flow, so the waiver held. But until a verdict only a flow's present receiver serves it, and the senders were asked again every 1.1 s. The client read before it sealed, so no verdict came. By reading, a *deleted* source does the same today. To mend that, the new receiver must fetch from the former one before the verdict.

Seed 6000000224 was not traced to its end. Its coflow had failed, its former receivers had left, and a read anywhere got no answer. `lend_from_next` says nothing while a copy is neither whole nor retired, which may be the cause.

| Waived | Broken, of 1,500 seeds from 6000000000 | Complete | Failed |
|---|---|---|---|
| Never | 779: a loan got `over_quota` | 7,157 | 7,668 |
| Always | 224 and 981, before the run was stopped | | |
| Once `has_told_seal` | 331: an independent coflow was stuck in adding. 506: `data_lost` at a host that had the flow | 7,536 | 7,313 |

No seed read wrong bytes, and the last row passes the script. It ran on later code, with the attempt above, so its packets differ. Without the waiver 506 fails there too, but 331 passes. That was not explained, so the waiver was not kept.

This attempt and the one for a flapping steward are in `6c73b40d`, and `596fca8c` removes them.
