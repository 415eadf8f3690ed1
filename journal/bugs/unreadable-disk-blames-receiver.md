# A healthy receiver was blamed for its sender's unreadable disk

**Found by** the soak, in seeds 3020005059 and 3020007614 of 0.5.0, and traced by its tester.

**How it showed.** A coflow failed with `host_lost`, and the advice to look for a filter or a small MTU. Its sender was also feeding the same host a copy for another coflow, from a disk whose reads failed.

**Cause.** The transport counts a repeated burst as unheard when it chooses it. Bursts that could not be read never left, and the count is for the whole peer.

**Fix.** A failed read of a saved flow starts that peer's unheard time again. So a path that really drops all data is not reported while such reads keep failing.

**Test.** `no_receiver_is_blamed_for_bursts_that_its_sender_could_not_read` in `supplies.rs`. Its first version passed without the fix: the transport repeats a burst only if it hears of the failure late.
