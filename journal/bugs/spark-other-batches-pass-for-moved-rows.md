# A Python job was stopped though none of its rows had moved

**Found by** CI, in the ordeal `harmless_reruns_pass` on Spark 4.3.0. It came with the fix in [spark-rerun-map-changes-rows.md](spark-rerun-map-changes-rows.md).

**How it showed.** Now and then, a map with fixed keys ran again and its job failed with "its rows changed after some results were taken". A unit check then showed the reverse too: shared objects could move unseen.

**Cause.** It looked like timing, but was chance. A pickled batch spells an object that its rows share, such as a constant tuple, just once. So `Pickles` summed its numbers once for each batch, and the batches depend on the order of the rows. If two attempts had as many such batches in all, but not in each partition, the same values seemed to have gone elsewhere.

**Fix.** `Pickles` keeps a sum for each object, and adds it at each reference. A cycle's sum depends on where the pickle enters it, so a map with cyclic rows was judged by its counts alone. That could hide a move, so such a map now counts as changed.

**Cost.** A small allocation for each pickled object, not timed.

**Tests.** `TallyCheck`, which `clients/spark/check` runs on the cases in `harness/batches.py`, and `clients/spark/ordeals harmless_reruns_pass`.
