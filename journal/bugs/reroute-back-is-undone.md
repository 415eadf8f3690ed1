# A reroute back to the first receiver was undone

**Found by** a tester of the control plane.

**How it showed.** After the verdict a receiver was rerouted, and rerouted back while the keepers chose its relief. Both calls gave 200. The flows stayed on the stand-in, and the receiver deleted them, in 6 to 8 of 100 coflows.

**Cause.** A lot's home was a mark on one of its copies. The second reroute put a marked copy on the relieved receiver. That host was then listed again as the receiver, which retired the copy with its mark. Dropping a marked copy made its witness the home.

**Fix.** The record has each lot's home as a host, apart from the copies. It changes only with a reroute, or when that host holds the lot no more. To clear the mark on retiring would have left two facts in one place.

Disk format 6 has the new field. The marks of formats 4 and 5 are read into it, but for those on retired copies, which only this bug made.

**Tests.** `reroute_back_to_receiver_is_undone.py`, `a_reroute_back_to_the_receiver_stands_whenever_it_comes`, `the_homes_that_format_5_marks_on_copies_stay`, and the walk's step `RerouteBack`.
