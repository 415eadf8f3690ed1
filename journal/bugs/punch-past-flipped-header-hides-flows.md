# A punch past a flipped header hid later flows

**Found by** the tester of the fixes to connectors and sources.

**How it showed.** One bit flipped in a segment's first header, three of twelve coflows were released, and the host started without its journal. In two runs, 4 and 8 of the other nine gave `data_lost`.

**Cause.** Only one scan mended a header, and it did not write it back. A punch found that nothing led past it, and punched with no void header. The later scan mended the bit, and stopped at the first hole.

**Fix.** Punches and both scans read a header through `Layout::frame_in`, which mends it. The lead and the end mark of a reused file had the same gap, and are mended too. A punch also [searches past a lost header](damaged-header-passes-for-torn-write.md).

**Tests.** `punch_past_flipped_header_hides_flows.py`, `a_punch_past_a_damaged_header_hides_no_flow` and `a_flipped_bit_in_a_lead_hides_no_flow`.
