# Spark finished a block by stock shuffle, and did not say so

**Found by** the scenario `flow_changes_between_resumes`, once a flow that changed after a read began to fail its coflow.

**How it showed.** The rows were right, but the driver logged no fallback.

**Cause.** When a host fails a coflow, the rest of a read goes on in a new one, so nothing was reported. But the blocks that the task is inside always go on by stock shuffle.

**Fix.** That is reported as a fallback.

**Test.** `clients/spark/check flow_changes_between_resumes`, unchanged.
