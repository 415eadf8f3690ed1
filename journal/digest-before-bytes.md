# The digest comes before the bytes, after the verdict too

## The problem

A sender whose source no longer made its recorded sum sent the flow anyway, as *doubted*, since it might have changed only in other receivers' parts. The receiver stored it beside any earlier copy,
and searched for a combination of copies that made its own sum. Bytes that were probably wrong thus took links and room, and each consequence had its own mechanism:

| Consequence | Mechanism |
|---|---|
| Two copies differ, and neither is proved | Rivals, and falling back from one to the other |
| A changed source may have any size | A separate check of room and quota for doubted flows, and turning them away |
| A flow that cannot fit still needs an answer | Declining it, after which its sender told its digest, and a second search among digests |
| A copy says only what its source had when it came | Fetching unproven copies again for each reader, with three timestamps to say when |

The receiver's `Doubts` had 17 fields. Second copies would have multiplied each case by the number of holders.

## The rule

After the verdict a sender always reads its source first. It offers a flow only if the source makes its sum, or the flow has the term that the receiver asked for. Otherwise it answers with the flow's present term.
The receiver searches among terms, and asks again by the ones that make its sum. So every flow that is sent after the verdict is proved on arrival, also after a restart.

The second search became the only one. The other mechanisms went, with seven fields of `Doubts` and the transport's knowledge of doubt.

| Considered | Why not |
|---|---|
| Have every sender tell its terms first, proved or not | A replaced disk would wait one more round trip, and both ends would hold a term for each flow. A proved offer already has its digest |
| Keep the source open while the receiver decides | The receiver may wait for a silent sender for a minute. Asking again needs no state at the sender, and costs a second reading only where a source has changed |
| A direct message to ask by term | The request through the steward is already repeated until it is answered |
| Delete every other copy of a flow once one is proved, as before | A copy is proved by its stored digest, and may be unreadable. Only those that differ from it go |

## What changed for a reader

- A source that has outgrown the quota gives `data_lost` at the first read. It gave `unavailable` first.
- A copy that cannot be read still lends its digest to the sum, so it no longer keeps another flow from being proved.
- A right flow of a changed source is no longer kept on the chance that a later sum proves it. If its source is deleted while another of the receiver's sources is still wrong, it is lost, where it could be served once that other was put right.

Copies from old disks can still be doubted, or of another version, so unproven copies and the shelf stay.

## For second copies

A holder of a flow answers exactly as a sender does: it offers a copy that has the term asked for, or says which term it has. A new holder of a receiver's whole share is proved by that receiver's sum.
