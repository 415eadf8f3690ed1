# Stages of small flows passed 1% in control bytes

**Found by** the tester of the transport.

**How it showed.** Stages of 40,000 flows of 200 bytes took 4.6% of 200 Mbit/s, and 1.5% of 1 Gbps.

**Cause.** A flow costs about 50 control bytes each way, and nothing but the least cost of a grant limited their rate.

**Fix.** Each host meters its control bytes (`budget.rs`). A coflow whose offers or grants bring little data makes more only within 0.85%. Booking the link for 10 kB a flow would have been simpler, but would idle it for everyone and slow every short stage. Holding back all tiny flows would starve short stages wherever long ones use up the budget.

**Cost.** Beyond its first 512, a coflow moves about 1,500 tiny flows a second for each 100 Mbit/s. 5,000 flows of 1 kB at 100 Mbit/s take 3.1 s, where they took under 0.7 s.

**What is left.** Each sender keeps to its own budget, and makes its first 512 offers unasked. 200 senders of 200 tiny flows take 1.24% of their receiver's 100 Mbit/s. To mend that, a receiver must be able to tell senders to wait, which is a new frame. `the_first_offers_of_many_senders_keep_control_bytes_under_a_hundredth` shows it, and is expected to fail.

**Test.** The script `small_flows_pass_control_budget.py`, and `tiny_flows_keep_control_bytes_under_a_hundredth` in `transport/tests/budget.rs`.
