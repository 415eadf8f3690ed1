# A hung journal was never noticed

**Found by** tests of the store.

**How it showed.** A keeper's only disk was frozen for three host timeouts. `/healthz` gave 200, and a coflow to it was admitted.

**Cause.** `DiskHealth` timed only unsaved pieces.

**Fix.** It times unsynced records too, apart from the pieces, since either may hang while the other goes on. Records that pile up behind such a journal are given to the catalog, where later ones replace earlier ones.

**Tests.** `hung_journal_goes_unnoticed.py`.
