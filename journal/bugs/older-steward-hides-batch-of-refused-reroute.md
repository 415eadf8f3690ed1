# A steward with 0.5.0 hides the batch of a refused reroute (open)

**Found by** CI, once, in `checks.copies --roll-to` during the rollback.

**How it shows.** A saved batch is rerouted to an upgraded host that is leaving, and that has already refused a batch of that coflow. The batch is `lost` with `draining`. Reads with `anywhere=true` give that too, though its old receiver had the flow.

**Cause.** The steward had gone back to 0.5.0, which lacks [the fix](refused-reroute-fails-independent-coflow.md) that serves the former copy. With this release as steward, the same steps read it at every host.

**Wrong guess.** That the reroute alone would do. 0.5.0 refuses that one whole, unless the host is already a member.

**No fix was tried.** The reader would have to search without its steward. It ends once every host is upgraded.

**The check** required this release's fix of a cluster that partly runs 0.5.0. It now excuses that answer only there, and only from the stand-in to whose drain that batch was lost.

**Test.** `older_steward_hides_batch_of_refused_reroute.py` is expected to fail.
