# A refused batch failed the batches that were added with it

**Found by** the tester of batches.

**How it showed.** A host's first batch passed its quota. Batches of five bytes that were added at the same time failed with its `over_quota`.

**Cause.** The first batch came in the share by which the host joins. A host that refuses that takes no orders, so the steward failed all that it had sent since.

**Fix.** A host joins an independent coflow with an empty share, and every batch is an order of its own. A refusal to join then concerns the host, and rightly fails them all.
Asking again without the refused batch was considered. That takes a round for each batch that does not fit.

The cost is one more message and one more report for each host. A host that has refused its only batch now counts the coflow among its own until the release.

**Test.** `hangs/refused_batch_fails_its_neighbours.py`, and `a_refused_first_batch_fails_no_other` in the protocol's tests.
