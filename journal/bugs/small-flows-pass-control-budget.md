# Stages of small flows passed 1% in control bytes

**Found by** tests of the transport.

**How it showed.** Stages of 40,000 flows of 200 bytes took 4.6% of 200 Mbit/s, and 1.5% of 1 Gbps.

**Cause.** A flow costs about 50 control bytes each way, and nothing but the least cost of a grant limited their rate.

**Fix.** Each host meters its control bytes (`budget.rs`). A coflow whose offers or grants bring little data makes more only within 0.85%. Booking the link for 10 kB a flow would have been simpler, but would idle it for everyone and slow every short stage. Holding back all tiny flows would starve short stages wherever long ones use up the budget.

**Cost.** Beyond its first 512, a coflow moves about 1,500 tiny flows a second for each 100 Mbit/s. 5,000 flows of 1 kB at 100 Mbit/s take 3.1 s, where they took under 0.7 s.

**Many senders.** Each kept to its own budget, so 200 senders of 200 tiny flows took 1.24% of their receiver's 100 Mbit/s. We first thought that needed a new frame. But a sender knows how many the coflow has,
so its line begins with its part of what the receiver can afford, and grows as flows are served. Senders in different coflows, or in an open one, do not know of each other. That is still open, and `the_first_offers_of_many_senders_in_different_coflows_do_too` is expected to fail. Assuming many senders everywhere would only move the limit, so it needs a frame after all.

**Bulk flows.** The first rule counted every offer and grant. Under 60 Mbit/s a quantum is less than 16 kB, so a bulk flow turned chatty, and waited when other messages had spent the budget. That was found by reading. Only a flow's first offer and last grant count now.

**Test.** The script `small_flows_pass_control_budget.py`, and `tiny_flows_keep_control_bytes_under_a_hundredth`, `the_first_offers_of_many_senders_keep_control_bytes_under_a_hundredth` and `a_spent_budget_holds_no_bulk_flow_on_a_slow_link` in `transport/tests/budget.rs`.
