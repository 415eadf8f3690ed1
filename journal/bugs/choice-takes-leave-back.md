# A first read took back a leave that an operator had heard

**Found by** reading, and then shown on the real control plane.

**How it showed.** A failed coflow had two versions of a flow. The former receiver said that it may stop, and then it restarted, or the steward changed, or the other holder was cut off. A first read there chose its version, so the other was deleted. It was switched off, and the flow was lost.

**Cause.** Only the steward's hearing knew of the leave, and each of those events ends that. The walk had missed it, since its operator asks again after any fault.

**Fix.** The host has stored its word, so its request now says that. The steward then sends the reader to a witness with the flow. It chooses the host's own version only if a witness has the same bytes or lacks the flow, or no other place is left. Until it knows, it chooses nothing. A host gives no word while a request without that mark is out.

**Cost.** While the other holder is silent, a first read at such a host gives `unavailable` after two seconds. The error says to cancel the drain if that version is wanted.

**Tests.** `a_new_steward_chooses_no_version_on_a_host_that_may_stop` and the three after it, in `walk/versions.rs`.
