# Flows whose records were lost with the journal were deleted

**Found by** the review of the causes, by reading.

**How it showed.** A lone host lost its journal. One host timeout after the start, it deleted a complete coflow's bytes.

**Cause.** An inquiry deleted flows that no host knew, if this host had no record that their ticket was admitted. That is proof only while its records are whole.

**Fix.** A start that [doubts its journal](damaged-journal-deletes-flows.md) leaves a spare for each coflow that it finds in the segments, with no bytes if need be. That outlasts restarts, and needs no new kind of record.
The inquiry keeps the flows of a coflow with any spare. They have no ID, so it makes one from the ticket, under which they are listed and can be released. Proof of a release still frees them, and a steward that turns up renames them.

**Cost.** Bytes that a returned disk brings of a coflow whose tombstones are all gone now wait for an operator.

**Tests.** `lost_journal_deletes_unclaimed_flows.py`.
