# A kept flow was deleted while another host fetched it as a source

**Found by** the tester of batches.

**How it showed.** The flow was saved in an open coflow. A fetch that outlasted the lease lost the only copy, and one that outlasted the host timeout failed with `source_missing`.

**Cause.** A source holds no lease while it waits for a flow to be saved. It inferred from the lack of a verdict that it was waiting, which is wrong for independent batches. It also took its holds only once it had located and summed all its flows.

**Fix.** A loan begins only for saved flows, so the control plane now tells the source that it is fetching. A source holds every coflow that it names from its start, and lets go only during a wait of over 200 ms.

**Tests.** `lease_deletes_kept_flow_while_it_is_fetched.py` and `slow_fetch_of_kept_flow_is_source_missing.py`.
