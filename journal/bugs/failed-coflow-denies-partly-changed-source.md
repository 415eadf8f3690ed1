# A flow was denied though its source's sum could prove it

**Found by** the second tester of the gate, and the walk.

**How it showed.** A failed coflow's receiver lost its disk, and another receiver's part of the source had been rewritten. The read gave `data_lost`. In a complete coflow, a former receiver's sound copy gave `unavailable` for ever, because another flow of its lot was lost.

**Cause.** One flow of a changed or missing source was proved only by its receiver's sum. A failed coflow has none, and a complete one's needs every flow of the lot.

**Fix.** Before a denial, the steward asks the holders of the source's other flows for their terms. If those and the flow's own make the source's sum, the flow is proved. See `holders/siblings.rs`.

**Wrong guess.** We had held that nothing on record could prove such bytes, and that each fate would need its receivers' sums. That would have put a digest for almost every flow in the log.

**Cost.** A denial for a changed source takes one more round of questions. A read gives `host_lost` while such a holder is silent.

**What that left.** If another flow of the same source was lost too and its bytes had changed, its term was gone, and a sum with an unknown term fits any bytes. Before the verdict, a saved batch needed its whole source unchanged, because its sender opened it as for a batch that was still moving.

| Where to keep each flow's term | Cost |
|---|---|
| In the log | About 20 bytes a flow to each keeper, on the steward's link. With 100 hosts and flows of 100 kB, six keepers would take about 12% of that host's share |
| Each receiver's sum, with a failure | Helps no open coflow, and no receiver that has also lost a changed flow |
| On the sender's disk | 17 bytes a flow in its journal, and nothing on the wire |

**Second fix.** The sender keeps the terms that acknowledgements bring, and stores them when the batch is saved, if they make its sum (`source/terms.rs`). A saved batch's source is now opened as after a verdict, so all the proofs apply to it. The other receivers' terms remain for a sender that has lost its own, or lacked an acknowledgement at the saving. About 100 lines.

**Third fix.** A sender that had lost its disk, missed an acknowledgement or saved the batch under 0.6.0 stayed without the terms, so the loss of two receivers months later was enough. It now asks the flows' holders a second after it finds that it lacks any, and again at doubling pauses (`member/coflow/saved_terms.rs`).
The steward only passes the question on, and the answers count only if they make the source's sum. A question covers 4,096 flows. About 220 lines.

**What nothing can prove.** A flow of a changed source, once its receiver, its sender and the receiver of a changed part have all lost their disks before the sender could ask again. The read is refused with `data_lost` until the source is put right, and nothing is deleted.

No other answer and no wait would do. Let the source now have parts *a* and *b*, which do not make its recorded sum. The saved batch may have had *a* and another *b*, or *b* and another *a*: for each there are such bytes that make the sum. The three disks that could tell are empty, so both histories leave the same bits on every host, and time adds none.
To serve *a* would be wrong in the second. The refusal is true in both, since no copy is left and the source has changed, which the guarantees already count as a loss. Only a further copy of each flow's term would help, as in the table's first row, and the loss of that one too would lead back here.

**Tests.** `failed_coflow_denies_partly_changed_source.py`, `partly_changed_source_repairs_no_flow.py`, `the_unchanged_part_of_a_saved_batchs_source_repairs_its_flow` (its tenth case is that refusal), `a_sender_that_lacks_a_saved_sources_terms_has_them_again_before_the_receivers_are_lost`, `the_other_receiver_proves_only_the_flows_that_are_right` and `an_ordinary_coflows_former_copy_is_served_though_another_flow_is_lost`.
