# A flow was denied though its source's sum could prove it

**Found by** the second tester of the gate, and the walk.

**How it showed.** A failed coflow's receiver lost its disk, and another receiver's part of the source had been rewritten. The read gave `data_lost`. In a complete coflow, a former receiver's sound copy gave `unavailable` for ever, because another flow of its lot was lost.

**Cause.** One flow of a changed or missing source was proved only by its receiver's sum. A failed coflow has none, and a complete one's needs every flow of the lot.

**Fix.** Before a denial, the steward asks the holders of the source's other flows for their terms. If those and the flow's own make the source's sum, the flow is proved. See `holders/siblings.rs`.

**Wrong guess.** We had held that nothing on record could prove such bytes, and that each fate would need its receivers' sums. That would have put a digest for almost every flow in the log.

**Cost.** A denial for a changed source takes one more round of questions, or 4 s beside a holder with 0.5.0, which logs them as unknown. A failed coflow's read gives `host_lost` while such a holder is silent.

**What no sum can prove.** If another flow of the same source is lost too and its bytes have changed, its term is gone, and a sum with an unknown term fits any bytes. Before the verdict, a saved batch still needs its whole source unchanged.

**Tests.** `failed_coflow_denies_partly_changed_source.py`, `other_receivers_prove_the_unchanged_part_of_a_failed_coflows_source`, `the_other_receiver_proves_only_the_flows_that_are_right` and `an_ordinary_coflows_former_copy_is_served_though_another_flow_is_lost`.
