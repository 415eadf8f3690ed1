# A rollback deleted a last copy

**Found by** the tester of the gate.

**How it showed.** A retired copy served the flow of a rerouted receiver. After a rollback to 0.5.0 it was gone.

**Cause.** 0.5.0 knows no retired copies, and has an unlisted one deleted when its holder asks for it.

**Fix.** If no holder of a failed coflow has as many flows, the copy is listed as a whole one of the lot that its flows are in now. 0.5.0 keeps and serves that.
Any other retired copy's holder is told that it is one, and deletes it only for the steward that has briefed it. It stores the copy under a made-up ID, with the true one in a field that 0.5.0 skips. Rolled back itself, it asks for an ID that no keeper knows, and keeps the bytes as stray.

**What failed.** No entry in 0.5.0's list would do, since its steward drops each copy of a rerouted lot. The true ID was first taken from the store's frames, but a start reads only those that the journal lacks. One run in five then kept the bytes and did not serve them, since the holder asked for a steward too seldom.

**Cost.** 0.5.0 does not serve such a copy, and does not free it with its coflow. It stays until its host is upgraded, or an operator releases the made-up ID.

**What only 0.5.0 decides.** Its steward still deletes the copies of a lot that it reroutes itself. So it does if the holder already had 0.5.0 at the reroute, or was down from then until the rollback, and so ran none of this release's code in between.

**Tests.** `rollback_deletes_retired_copy` and `rollback_deletes_copy_of_open_coflow`.
