# A flow of many slow slices failed as hung

**Found by** tests of sources.

**How it showed.** Each `open` took 5 ms, as behind an on-access scanner, and a flow had 700 slices. It failed with `source_missing` under a host timeout of 6 s, though no call hung.

**Cause.** The deadline was for a whole burst, and a flow's last burst [looks up all its files again](early-slice-keeps-stale-index.md).

**Fix.** The deadline is for one file, which [the cursor now shows](hung-disk-fills-sound-disks-line.md). A step to the next file also counts as a move of the line.

**Tests.** The script `slow_slices_fail_as_hung.py`, and `a_burst_that_goes_from_file_to_file_does_not_hang`.
