# Declared tiny flows were admitted, and then filled the disk

**Found by** tests of the fixes to room.

**How it showed.** With no fault, 100,000 declared flows of 528 bytes, 80% of an empty store, were admitted and failed with `no_space`.

**Cause.** Each write is padded to 4 KiB. Where few flows share one, that took 250 to 390 bytes for each flow, and only its 80 bytes of table were reserved.

**Fix.** To reserve 4 KiB for each flow would refuse a million tiny flows 4 GB that they never take. So the store wins padding back instead. Where it is over 1/64 of a segment it counts as free, up to as much as the other room.
Once that room is no larger than the padding, the most padded segments are compacted. Close to `max_bytes`, writes wait for that, or they would take the room that it needs. Padding that cannot be won back, as on a disk that hangs, stops counting.

**Cost.** A nearly full store of tiny flows writes them twice, and its writes may wait for that.

**Tests.** `declared_tiny_flows_fill_disk.py`, and `padding_takes_no_room_that_was_promised`. The script waited 40 s, in which its slow link now moves 60,000 of the flows whatever the store does. It waits up to 240 s for the same verdict.
