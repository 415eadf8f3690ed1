# Rerouting only a dead sender's unsaved entries ended in `host_lost`

**Found by** tests of bytes, by following the manual. Every flow was saved, and the coflow failed after a host timeout.

**Cause.** The reroute gave the dead host a new share, which wiped what it had reported, and a stand-in anywhere withdrew the excuse from every silent sender.

**Fix.** [Its receivers speak for it](finished-sender-fails-coflow.md).

**Tests.** `reroute_of_unsaved_entries_never_completes.py`, and `only_the_unsaved_entries_of_a_dead_sender_need_a_stand_in`.
