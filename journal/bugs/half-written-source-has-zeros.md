# A source with a hole and an unwritten end completed with zeros

**Found by** the tester of earlier leads.

**How it showed.** On XFS, the first 4 MiB of the flow were zeros.

**Cause.** A file whose extents were all delayed counted as never written out, though it had a hole.

**Fix.** [One rule](../lost-pages.md) replaces the proofs. No extent map is a proof.

**Tests.** `bytes/half_written_source_completes_with_zeros_on_xfs`.
