# A disk that was mounted again before a boot's first daemon passed for one that had stayed

**Found by** the tester of earlier leads.

**How it showed.** Unsynced files completed empty, or as zeros.

**Cause.** The first daemon dated every mount from the boot.

**Fix.** [One rule](../lost-pages.md) replaces the proofs. Nothing is known of the time before the sentinel's start.

**Tests.** `bytes/remount_before_first_start_goes_unseen`.
