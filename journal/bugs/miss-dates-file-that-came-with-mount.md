# A look at an unmounted disk excused a late source that had lost its bytes

**Found by** a tester of the sentinel, before its release.

**How it showed.** A sender started before its disk was mounted again after a power cut. The coflow completed with older bytes, in 4 of 4 runs.

**Cause.** The miss was taken for the date of the rename, so the opening counted as prompt, and nobody asked the sentinel.

**Fix.** A miss dates a file only if no mount on its path has come or gone since. The cost: a late source fails if its volume is mounted and it is renamed between two looks, at most half a second apart as a rule.

**Tests.** `bytes/late_source_missed_while_unmounted_has_older_bytes`.
