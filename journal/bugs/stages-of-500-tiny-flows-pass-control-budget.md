# Many short coflows still pass 1% in control bytes

**Found by** the tester of the transport's fixes.

**How it showed.** Stages of 484 tiny flows, one after another, take 5.3% of 200 Mbit/s. The refused offers of 1,000 coflows take 3.0% of 100. 0.3.0 does the same.

**Cause.** Each coflow has 512 free offers and grants, and its own rota of refused flows.

**Fix.** None yet, and none was tried. The free asks could belong to the host, and the rota to the receiver.

**Test.** The scripts `stages_of_500_tiny_flows_pass_control_budget.py` and `refused_offers_of_many_coflows_pass_control_budget.py`, which are expected to fail.
