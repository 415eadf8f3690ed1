# Many short coflows still pass 1% in control bytes

**Found by** tests of the transport's fixes.

**How it showed.** Stages of 484 tiny flows, one after another, take 5.3% of 200 Mbit/s. The refused offers of 1,000 coflows take 3.0% of 100. 0.3.0 does the same.

**Cause.** Each coflow has 512 free offers and grants, and its own rota of refused flows.

Most of the second figure was not offers at all: each steward without a quorum asked its live keepers again every 2 s.

**Fix.**

| Rule | Result |
|---|---|
| Beyond its first 16, a coflow of tiny flows takes its free asks from 512 that belong to the link | The stages take 0.88% |
| Refused coflows share one pace, but pause for at most a quarter of the time so far, and 10 s. Far beyond the budget, the quick repeats are left out | 2.3, 1.1, 1.4 and 0.6% in successive spans of 10 s, from 3.0, 2.0, 2.0 and 1.3 |
| A term that hears no quorum does not repeat itself | 1.4, 0.3, 0.6 and 0.1% |

One rota for each receiver would have put a new coflow behind a thousand old ones. Holding every coflow once the link's free asks are gone would have held bulk ones that offer to many busy receivers.

**Cost.** One client's stages of 484 flows run five a second at 200 Mbit/s. After a long refusal of many coflows, a flow may be offered again up to 10 s late.

**What is left.** The first 10 s after the receiver's restart, in which the control plane tries to take up every coflow again.

**Test.** The scripts `stages_of_500_tiny_flows_pass_control_budget.py` and `refused_offers_of_many_coflows_pass_control_budget.py`, and `short_stages_of_tiny_flows_keep_control_bytes_under_a_hundredth` and
`refused_offers_of_many_coflows_keep_control_bytes_under_a_hundredth` in `transport/tests/budget.rs`.
