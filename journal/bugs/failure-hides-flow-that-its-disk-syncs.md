# A failed coflow refused a flow that its receiver had synced

**Found by** the soak, in seed 5002000809, and listed since as a known issue about hung disks.

**How it showed.** A receiver gave the coflow's failure for a flow that was whole on its disk, and served it after a restart.

**Cause.** At a failure the member closed the coflow in the transport, which alone knows when a flow's last piece is synced. That lost two kinds of flow:

- One whose bytes had all come, and were synced later. A hung disk makes that seconds, and any disk makes it milliseconds.
- One that was synced already, whose event had yet to reach the control plane. The port took every event of a closed coflow for old news, and those of a bundle wait up to 2 ms. Its sender may have heard that it was saved.

**Fix.** A close that leaves the bytes on the disk outdates no `Saved`, and the transport follows the flows that have all come until they are synced: `transport/receiver/last_writes.rs`. So a boot serves what a restart would.

We also weighed handing such a flow to the member as a late disk's. That reads it back first, and needs a second event, for no gain.

**Tests.** `a_flow_whose_write_outlasts_the_failure_is_served_once_it_is_synced` and `a_flow_that_is_forgotten_or_closed_is_not_reported_saved_unless_its_bytes_stay`. The soak no longer excuses the refusal of a flow that was synced near or after the failure.
