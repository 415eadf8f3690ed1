# A former sender failed the coflow over a file that it no longer sent

**Found by** tests of bytes. A paused sender's entries were rerouted and its files deleted. It woke, missed the files, and failed the coflow.

**Cause.** A fault was kept for the whole member, and outlived the work that it was about.

**Fix.** A source's fault is kept with the source, and goes when that is rerouted. A lack of room is forgotten when a reroute takes flows away, and found again
if it holds. The steward acts on no fault while a reroute waits to be shared, and then drops those of the hosts that it concerns. Clearing every fault at a reroute would hang
a coflow whose failed source stays.

**Tests.** `old_sender_fails_rerouted_coflow.py`, `a_fault_in_a_source_goes_with_its_entry_and_no_other` and `a_lack_of_room_goes_with_the_flows_that_needed_it`.
