# Refused offers passed 1% in control bytes, and went on rising

**Found by** tests of the transport.

**How it showed.** A receiver that could not learn of a coflow of 40,000 flows cost its sender 3.7% of 100 Mbit/s after 70 s.

**Cause.** After nine refusals a flow gave up its place in line, so all came forward, and each was offered twice a second.

**Fix.** Such flows now take turns, one in half a second for each coflow and receiver, until any is accepted (`sender/refused.rs`). Each flow is still offered once, within [the budget](small-flows-pass-control-budget.md), since the receiver may be refusing only some. We first let only one flow come forward with each turn, and 1,000 barred flows then kept 500 others waiting. The script now peaks at 0.8%, and ends at 0.0%.

A late answer to an earlier offer also cancelled the retry of a refused one, which then waited 10 to 20 s. Only an answer to the latest offer does now.

**Test.** The script `refused_offers_pass_control_budget.py`, and `refused_offers_cost_next_to_nothing_and_go_on_once_accepted` and `a_late_answer_to_an_earlier_offer_does_not_undo_a_refusal` in `transport/tests/budget.rs`.
