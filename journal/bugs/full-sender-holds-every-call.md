# A sender whose data disk is full holds a call for 10 s

**Found by** tests of the fixes to sources. **Not fixed.** It came with `3dbc4440`, and costs only time.

**How it shows.** A submission of 3,000 flows takes 10 s, where it took under 1 s, if its file is open or could hide a writer and the sender's data disk is full. On a frozen disk one flow is enough. The coflow completes.

**Cause.** The call [waits until the sum is synced](call-answered-before-digest-is-stored.md), and nothing but the steward's deadline ends that wait.

**Why it stays.** No fix was tried. If the hold ended early, a restart of the sender would fail a coflow whose disk was only slow, or full for a moment. To end it only for a disk that is known to be full, the member would have to hear of failed writes.

**Test.** `full_sender_holds_every_call.py` showed what was open.

**Since then** a file is [sent only on proof](../proved-sources.md), which says what became of this.
