# A reroute deleted a flow's last copy

**Found by** a probe of Spark's needs. It moved a saved flow off a live receiver after deleting the source. The coflow failed with `source_missing`, and then neither host had the flow.

**Cause.** A former receiver took the reroute itself as its owner's word to delete. A receiver also deleted a saved flow as soon as a stand-in *offered* other bytes.

**Fix.** A copy goes only once its successor is saved. A former receiver keeps its copies until `complete`, and serves them if the coflow fails. A copy that a stand-in supersedes is set aside, like one that cannot be read.

| Considered | Why not |
|---|---|
| Delete when the new receiver reports that it has finished | It takes one more order and its repeats, and the new receiver may still die before the verdict. The verdict is on its way to every host anyway |
| Go on serving at the old host before the verdict | Each such read needs a reading, which the new receiver would have to be told of before it reports |
| Refuse the reroute unless the sources can be opened | They can go a moment later |

**Cost.** A live former receiver holds its room until the verdict, so two hosts that swap their flows need room for both sets.

**Beside it.** With both copies on the disk, a restart between the offer and the save would have failed the coflow, because a restarted receiver assumed that it had had readers. Its share lists the readings, so it now asks those.

**Every other deletion** was read for the same fault. The rest delete an unfinished copy, one that fails its digest or a reading, or one whose replacement is saved. The exception is a replacement that is fetched after the verdict and
cannot be proved: it yields to the copy before it.

**A refusal of a flow that is held.** A failed coflow refused a flow's readers at the first copy that could not be read, and refused all waiting readers when the verdict came, even while their copies were being read. One function now
refuses them, once no copy counts or is being read.

**Tests.** `reroute_discards_last_copy.py`, `failed_coflow_hides_spare_copy.py`, `formers.rs`, and `a_failed_coflow_tries_every_copy_before_it_refuses_a_reader`.
