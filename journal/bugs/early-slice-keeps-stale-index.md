# An early slice kept a stale index

**Found by** tests of the fixes to sources.

**How it showed.** An index was replaced 0.2 s into a flow of slices that took a second. The coflow completed with another reducer's records.

**Cause.** [My fix](index-change-unseen.md) looked at each index as its own slice ended, to spread the work. For an early slice that is just after the opening.

**Fix.** All of a flow's indexes and data files are looked up again before its last bytes.

**Cost.** A flow of slices that takes more than one burst opens each of its files once more. With over 16 slices its last burst goes by way of a waiter.

**Test.** The script `early_slice_keeps_stale_index.py`.
