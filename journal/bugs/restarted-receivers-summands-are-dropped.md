# A receiver that had restarted, finished and died failed the coflow

**Found by** further tests of the core.

**How it showed.** A receiver restarted with a flow to go, finished, and died 4 s later, while an unrelated flow waited for its source. The steward lived, and failed the coflow with `host_lost`.

**Cause.** After a restart its summands begin afresh, and the steward dropped them as a repeat. It saw the gap only once all receivers had finished, when that one was dead.

**Fix.** Dropped summands that end at another total than the steward's are more than a repeat. Once their receiver has finished, the steward asks for all summands again, sealed or not, if no receiver is in doubt.

**Cost.** The request comes sooner, and once for each such restart, where one at the end served for all.

**Test.** `receipts::summands_that_a_restart_has_put_out_of_step_are_mended_before_the_others_finish`.
