# A live host that is taken off the list strands its coflows

**Found by** tests of the operator's tools; it was a known limit.

**How it shows.** A receiver is unlisted with no drain, and goes on running. Calls through it answer `unavailable`, and it keeps the bytes of a coflow that is released elsewhere.

**Why the wait stays.** The list is what shuts a machine out, a stolen one too, so no host may answer it. To that machine this is the same as a cut, in which it must neither answer for the keepers nor delete saved bytes.
Listing it again, or emptying its disk, ends that.

No rule can serve both. A live host that was unlisted by mistake and a stolen one hold the same key and send the same bytes, so hosts that carry out the calls of one carry out those of the other.

| Tried on paper | Why not |
|---|---|
| Hosts answer it for the retention time | A stolen machine could release every coflow for that hour |
| They only tell it of releases | That frees its bytes, but its calls still wait. They would have to keep its key and a session with it, which the removal is there to end |
| It deletes its bytes once it finds itself off its own list | No release was chosen, and the operator may list it again to get them |

**What was fixed.** The error names the silent hosts, and says that this host may be cut off or off their list.

**Test.** `tests/faults/stopping/unlisted_live_host_strands_coflows.py`, which is expected to fail.
