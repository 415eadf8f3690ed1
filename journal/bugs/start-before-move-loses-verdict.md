# A start on the new directory before the move lost a verdict

**Found by** the work that fixed [the move to a new disk](moved-to-new-disk-loses-flows.md), as a limit of that fix.

**How it showed.** A lone host was started on an empty directory, stopped, and given the old one's `segment-*` files. A complete coflow was `not_found`. The script found more: a coflow that had completed in between gave `data_lost`.

**Cause.** A directory with a journal of its own dropped the one that came with the segments. And both stores had numbered their segments from 0, so the move overwrote the new store's.

**Fix.** A journal that was carried here and has another history is read as that of a disk that returns, and dropped only after a commit. A new store numbers its segments from a random start.

**Cost.** The ordinary removal of a disk reads one more copy of the journal at the next start. Two stores that both began under 0.3.0 can still have the same names.

**Tests.** `tests/faults/wrong/start_before_move_loses_verdict.py`, `so_it_is_read_if_a_store_has_begun_in_the_new_directory`.
