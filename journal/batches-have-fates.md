# A batch's fate is an entry in the log

## The problem

Spark adds each map's output as it is made, so one coflow stays open for hours. One missing file or lost mapper failed all of it, two attempts at a task both counted, sources had to stay until the
verdict, and the only way to learn what was saved was to poll the inventory, which asks every receiver.

## Options

Only the last was built. The others were dropped on paper, so they have no numbers.

| Option | Why not |
|---|---|
| A coflow for each batch, under a parent | A register, a lease and a place in the queue for each map. The stage would no longer be scheduled as one coflow, and two registers cannot choose one winner in one write |
| Drop a batch by a reroute to nowhere | A reroute sends each host its whole share again, so each drop would cost the length of the log |
| Call a batch saved when its sender has every acknowledgement | A sender may die just after its last byte, and the batch would fail though it is whole |
| Log every flow's term, as for readers before a verdict | The log would grow by mappers times receivers. A sum for each source is enough, unless the source was opened twice |
| Drop a saved batch that is found lost | Readers may have had its other flows, and its disk may return. Only the owner can know that another attempt is safe |
| **Log one fate for each batch** | Chosen. The log already has an order that survives its steward, so it also serves as the feed of events, and one write saves an attempt and drops its rivals |

## Figures

Six daemons on four shared cores, with one Python client, which was the limit.

| What | Result |
|---|---|
| From the add to `saved` | 5.5 to 13 ms |
| Batches a second, from the first to the 10,000th | 550 to 630, with no trend |
| The steward's processor time for each | 0.95 ms |
| A restart of the steward, with 10,000 | 0.6 s |
| From the seal to the verdict | 21 ms |

## Wrong guesses

- **A rerouted receiver's saved batches were sent again from their sources.** But `saved` says that the sources may go. So the batch was lost while a healthy host had it, and `leave` let that host go.
  Now the former receiver feeds the new one, and stays until that has the batch. The soak missed it, because its checker took any reroute of a receiver as an excuse for a loss.
- **A sender whose batches all had fates stayed marked as settled when it got another.** If it was dead, that batch never failed. The soak missed it, because it looks for hangs only after its hosts have healed.
- **A receiver's word that it has a batch stood for ever.** A batch was declared saved 20 s after one of its receivers had been destroyed, and a verdict on a dead heir's word deleted the former receiver's copy, which was the last.
  Now no word of a silent or removed host counts. Both waits end with the host timeout. A bit that had flipped on the heir's disk cost the batch in the same way, so the heir now reads it back first.
- **Any reason why a former receiver did not send was taken for its lack of the flows.** Two were not: a link to the heir that was cut for an eighth of the host timeout, and a request from a restarted heir that came before its new share.
  Either declared a batch lost with its copy intact. The soak found both within 4,000 seeds, once its checker asked for a fault on one of the batch's own holders.
- **A host that had refused the coflow was asked afresh with only the new batch.** It had heard none of the drops, so a late offer of a dropped batch took its room, and it failed that batch again and again while the others waited.
  To deal it the whole log each time would cost the square of the batches while a host drains. So a member names a batch that it is offered and does not know, and the steward repeats the drop.
- **A lost flow's digest can always be worked out from its receiver's sum.** That waits for every sender's answer, and a sender that sends a kept file on waits for that very file. The daemon ended the circle with the host timeout, and the simulator never did.
  A kept file is its source's only flow, so the log has its digest, and a share now brings it.

## Not built

Two copies of an independent coflow. Each second holder would have to report each batch, be told each fate, and feed a new receiver before the verdict.
