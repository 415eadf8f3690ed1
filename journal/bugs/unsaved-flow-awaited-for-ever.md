# A source waits for ever for a flow that is not saved

**Found by** the tester of the data path.

**How it showed.** A source named an unsaved batch on another host. It outlasted six host timeouts, and held that coflow's lease. 0.5.0 did neither.

**Cause.** The fix that gave each flow of a read its own answer had the steward grant loans before their batches were saved. Sources still took a loan for proof that the flow was saved.

**Fix.** A sender asks. It follows an independent coflow's fates, or an ordinary one's inventory, once for all the sources that name that coflow.

**Cost.** One more call before the first fetch from a coflow. While a source waits for a flow of an open ordinary coflow, its host has that coflow's members polled once a second. A sender with 0.5.0 under a later steward still waits until the flow is saved.

**Tests.** `unsaved_flow_is_awaited_for_ever.py`.
