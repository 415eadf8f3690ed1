# A release beside a wiped header destroys what finds the other flows

**Found by** the tester of the path of a byte.

**How it showed.** A segment's first block or a frame's header was wiped, a neighbour was released, and the journal was lost later. Up to a tenth of the whole flows gave `data_lost`.

**Cause.** A punch read the segment's layout from its first block. It also took a frame with no header for a void, and punched its table.

**Fix.** The layout comes from the catalog, which has the salt's file. What lies between a lost header and the next is freed whole or not at all. Its dead bytes then count as waste, and go with a compaction.

**Tests.** `release_beside_wiped_header_hides_flows.py`, and the store's seeded `headers.rs`.
