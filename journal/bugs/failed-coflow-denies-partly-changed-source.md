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

**What nothing can prove.** A flow of a changed source, once its receiver, its sender and the receiver of a changed part have all lost what they knew. It gives `data_lost` until the source is put right.

**Tests.** `failed_coflow_denies_partly_changed_source.py`, `partly_changed_source_repairs_no_flow.py`, `the_unchanged_part_of_a_saved_batchs_source_repairs_its_flow`, `the_other_receiver_proves_only_the_flows_that_are_right` and `an_ordinary_coflows_former_copy_is_served_though_another_flow_is_lost`.
