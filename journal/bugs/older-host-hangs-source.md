# A source waited without limit for a flow that had been saved

**Found by** the tester of the fixes to batches and sources.

**How it showed.** A source named a saved flow of an open ordinary coflow, whose holder or steward had 0.5.0. Its coflow was still running after five host timeouts. With no old host, the same happened if the receiver had just lost the flow, and the source then held that flow's lease.

**Cause.** Our fix for such sources timed the question whether the flow is saved, but not the fetch. 0.5.0 answers that fetch only after the verdict, and a receiver only once it has the flow again.

**Fix.** A source's loan that gets no byte for a host timeout has stalled, unless other coflows are ahead of it. The source then fails, as a hung file does. A late one goes back to waiting for the flow to be saved, which holds no lease.

**Wrong guess.** A handover was thought to hang the fetch too. It gives `host_lost` after the host timeout.

**Cost.** Beside 0.5.0, a late source still waits for the verdict, and holds the lease meanwhile.

**Tests.** `older_host_hangs_source_of_open_coflows_flow.py`, and `a_sources_loan_ends_if_its_open_coflow_has_lost_or_handed_over_the_flow`.
