# A lower batch waited for nearly all of a higher one

**Found by** tests of the transport.

**How it showed.** With no fault, batch 1 could be read only after 21 s, behind 600 flows of batch 2.

**Cause.** It joined its line behind 256 forward flows, and those all end together.

**Fix.** Only flows of the same or an earlier batch count towards a flow's 256. It is now read after 0.1 s. A line for each batch would have let a coflow of many small batches offer them all.

**Test.** The script `lower_batch_waits_in_line.py`, and `a_lower_batch_passes_a_line_of_a_higher_one` in `transport/tests/starving.rs`.
