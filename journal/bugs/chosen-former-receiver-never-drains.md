# A former receiver whose version was chosen never drained

**Found by** a tester of [the rule of one version](../one-version-after-failure.md), which had brought it.

**How it showed.** A reader got a failed coflow's flow from its former receiver. That host's `drain --move --wait` then had no end.

**Cause.** The read chose that version, and the new receiver deleted its own. The gate rightly kept the former receiver, but only a lot's holders could hand flows over. The walk let any drain give up, and one test even asked for the host to stay.

**Fix.** When the gate's witness lacks a former receiver's flow that has been read, the lot gets a new copy. The fullest holder sends it all that it has, and the former receiver sends the rest. It is then the fullest, and so the witness. The gate asks no less than before.

Two other ways were not built. A member that knows of a failure takes no more flows, so the new receiver cannot fetch the chosen one. To send every first reader to the new receiver would make reads depend on a host that has often caused the failure.

**Cost.** The whole lot is copied for as little as one flow, which takes a host that does not hold it yet. A former receiver that has had only some of its flows rerouted still stays until the release, as the manual says.

**Tests.** `former_receiver_with_chosen_version_never_drains.py`, and `tests/walk/versions.rs`, where a drain that follows only reads must now end.
