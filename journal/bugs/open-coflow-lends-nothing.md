# Only its receiver can send on a flow of an open coflow

**Found by** the tester of batches.

**How it showed.** A flow of an open ordinary coflow could be read on its receiver, and was `source_missing` on any other sender.

**Cause.** Every loan waited for the verdict, as a read with `anywhere` is meant to.

**Fix.** A source's loan is served by the receiver, which first has the register record the flow's bytes, as for any reader. So no stand-in can replace what has been sent on. A receiver with 0.5.0 would have lent without recording. The order therefore has the flag that makes it wait for the verdict.

**Cost.** Beside a steward or a receiver with 0.5.0, such a source waits for the verdict.

**Tests.** `saved_flow_of_ordinary_coflow_cannot_be_sent.py`, `flow_that_was_sent_on_is_not_replaced.py`.
