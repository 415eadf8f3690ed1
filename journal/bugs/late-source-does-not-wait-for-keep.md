# A late source did not wait for a flow that was yet to be kept

**Found by** the tester of batches.

**How it showed.** A late source named a flow whose batch was added a second later, and failed with `source_missing`.

**Cause.** Every `not_found` was taken for a flow that had gone.

**Fix.** While that coflow is open, a late source asks again. The questions renew no lease, and a host asks at most 200 times a second.

**Cost.** A late source with a wrong batch or index waits until that coflow is sealed or ends.

**Test.** The script `late_source_does_not_wait_for_keep.py`.
