# A wiped header hides whole flows

**Found by** a tester who followed that lead.

**How it showed.** With no journal, one wiped header lost flows that start with a small integer, and empty ones. Two in a row lost any flow.

**Cause.** The search gave up if a second table fitted, as a small integer and zeros do. It dropped empty pieces at a table's end, and wanted a table to end at the next header.

**Fix.** [The search goes backwards](../lost-headers.md#backwards), and checksums say which table is true.

**Tests.** `wiped_header_hides_whole_flows.py`, and `headers.rs`.
