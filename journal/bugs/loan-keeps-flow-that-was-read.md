# A read anywhere hangs at a former receiver with little room

**Found by** a record of clients' requests.

**How it showed.** A failed coflow's former receiver read all its flows with `anywhere`, and lacked room for one. The read gave two flows, and then no byte and no error.

**Cause.** A failed coflow's loan also borrows the flows that its host holds. The read had taken one from the host's own copy before the loan began, so the loan never heard that it was spent. A loan that holds any flow expects its read to free it, and never refuses.

With that fixed, 6 of 34 runs still hung. Two small flows had room and no reader, and never came. To let them have credit, the loan declined the awaited flow in each round, which reset its wait. A host that lent to itself was also never told of a declined offer.

**Fix.** Only an awaited flow is worth declining another for, and the rest are given up. What is spent before a loan begins is kept for it, and a flow that comes after it was spent is the first to go. Every read also has [a deadline](../one-deadline-for-reads.md).

**Test.** `read_anywhere_hangs_at_former_receiver_with_no_room`.
