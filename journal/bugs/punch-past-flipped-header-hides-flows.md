# A punch past a flipped header hides later flows (open)

**Found by** the tester of the fixes to connectors and sources.

**How it showed.** One bit flipped in a segment's first header, three of twelve coflows were released, and the host started without its journal. In two runs, 4 and 8 of the other nine gave `data_lost`.

**Cause,** by the tester's reading. Only one scan mends a header, and it does not write it back. `free` in `segment/punch.rs` finds that nothing leads past it, and punches with no void header. The later scan mends the bit, and stops at the first hole.

**Fix to try.** Mend in the one function that reads a header, so that punches, both scans and `moved.rs` follow the same chain.

**Test.** `punch_past_flipped_header_hides_flows.py`, which is expected to fail.
