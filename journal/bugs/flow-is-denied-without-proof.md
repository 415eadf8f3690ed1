# A flow that existed was denied

**Found by** the testers of copies, batches, the record, the store and the operator's tools, and the soak.

**How it showed.** A disk that was mounted 5 s late, or two pauses and a reroute, failed a coflow with `data_lost`, and the flow then read back whole. Saved flows of a failed coflow read as `cancelled`. `wrong_host` led in a circle.

**Cause.** A holder denied a flow on its source's word, unless a flag named one silent holder. That flag left out unfinished copies and former receivers, and was cleared before old answers had come. A failed coflow's holder denied whatever it lacked. The protocol knew nothing of disks that were away.

**Fix.** One rule, in `member/coflow/denial.rs`. Once it has a cause, the holder asks the steward under a new number, and that asks every place in `places_of` for its list. A flow that is found is fetched, or its host is named. Silence gives `host_lost`, and a disk in doubt gives `unavailable`. The 3 s in which answers were distrusted are gone.

**What failed.** Numbering the requests to the sources looked simpler, but a holder returns flows with its latest order, so no number would have survived the chain. A former receiver's list first left out the flows that it served after a failure, which the walk found.

**Cost.** A denial takes a round trip to the steward and one to each other place, so it needs a steward. While a rerouted receiver is dead and not removed, a flow that no other place has gives `host_lost`, and its batch is lost with that cause.

**Tests.** The walk reads every flow on every host, during its faults and after them. In `tests/faults/denials`, every script that no other entry names. Also `kept_former_copy_never_repairs_complete_coflow`.
