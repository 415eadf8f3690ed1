# Maps were never kept after their daemon once failed to send a file

**Found by** the tester of the clients, by reading.

**How it showed.** A file that was missing for a moment left every map of its deposit unkept for good, with `keep=always`.

**Cause.** Any `source_` failure was taken to be final.

**Fix.** Each map is tried four times, the last time alone, so that one bad file costs no other map.

**Tests.** `clients/spark/ordeals file_is_missing_for_a_while`.
