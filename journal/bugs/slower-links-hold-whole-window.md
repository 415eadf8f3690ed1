# Hosts with slower links held a receiver's whole window

**Found by** tests of the transport.

**How it showed.** With no fault, eight hosts at a 25th of the rate left another stage 0.1% of a downlink that was 70% idle.

**Cause.** Each took 25 times as long to spend the receiver's quantum, and a wait at the sender did not count as lateness.

**Fix.** That of [two-slow-senders-starve-healthy-stage.md](two-slow-senders-starve-healthy-stage.md), where only as much of that wait is excused as a busy sender of the same rate may cause. The stage now has 66%, beside their 31%.

**Test.** The script `slower_links_hold_whole_window.py`, and `senders_with_slower_links_leave_the_rest_of_a_downlink` in `transport/tests/starving.rs`.
