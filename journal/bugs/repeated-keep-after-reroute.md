# A repeated `keep` gave `wrong_host` after a reroute

**Found by** a tester, as a lead.

**How it showed.** A host kept files, its flows were rerouted, and the call was repeated. The error named a host that cannot take the repeat.

**Cause.** The call learns that its flows are saved, and their digests, by locating them on its own host.

**Fix.** It borrows those that are elsewhere, as a read with `anywhere` does. Such a repeat costs a transfer of the batch, and room for its largest flow.

**Test.** `hangs/repeated_keep_after_reroute.py`.
