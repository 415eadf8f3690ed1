# A failed coflow's former receiver stayed for the release

**Found by** a developer. It was a known issue.

**How it showed.** `leave` waited, though the new receiver had every flow.

**Cause.** Only a holder of a lot could be excused after a failure.

**Fix.** A receiver that has given up all its flows asks the gate, and may go once their new receivers have read them back.

**What remains.** It still stays if they lack a flow, or if it has kept some of its own.

**Tests.** `a_failed_coflows_former_receiver_leaves_only_if_its_successor_has_the_flows`.
