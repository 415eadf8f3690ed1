# A sender with no room calls a kept flow missing

**Found by** the tester of the data path.

**How it showed.** A sender was full for 5 s while a receiver asked again for a flow whose source was kept on a third host. The read gave `data_lost`, and the seal failed the coflow. Twelve sources of 40 MiB, each made of four kept flows, never got through 100 MB of room, and failed with `source_missing`.

**Cause.** Every refusal that was not listed became `source_missing`, which receivers take for proof. And each source kept the flows that it had while it waited for room for the next, so all had a part and none was whole.

**Fix.** `no_space`, `over_quota` and `overloaded` keep their meaning. A source that meets one gives back all that it has borrowed, and joins its tenant's line, where sources go on one at a time. It fails with that code once the line has not moved for the host timeout, and a receiver is then told `host_lost`, which 0.5.0 also takes for no proof. A source borrows nothing while it waits for a flow to be saved.

**Cost.** Sources that collide wait up to 10 s before they line up, and are then fetched one at a time.

**Tests.** `full_sender_makes_kept_flow_data_lost.py`, `kept_sources_deadlock_on_room.py`, `lasting_lack_of_room_is_no_loss.py`.
