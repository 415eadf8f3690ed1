# A stand-in could never prove a former receiver's copy

**Found by** the soak, with seed 3051000262.

**How it showed.** A complete independent coflow's stand-in had lost its disk. A read gave `unavailable` for ever, though the former receiver had the flow.

**Cause.** After the verdict a former receiver no longer vouched for its copies. The stand-in could prove one only by its lot's sum, and another flow of that was lost.

**Fix.** It vouches for a saved batch's copy after the verdict too. The log has the term of each flow that has had two versions, and the copy must fit that.

**Tests.** `a_former_copy_of_a_saved_batch_is_served_though_another_flow_is_lost`. The seed itself has shifted.
