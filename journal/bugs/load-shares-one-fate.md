# Flows that are read from the disk together share one fate

**Found by** the testers of the data path and of the record.

**How it showed.** The read that found a flow lost gave `data_lost` for the sound flows before it. A read with `anywhere` and room for one of its two flows stopped for good, 5,696 bytes before the end of the first.

**Cause.** A load, which is one call to the disk, can span flows, and was repeated or refused as a whole. In the second case it waited for a flow that needed the room of the one before it.

**Fix.** A load that fails is read again part by part, and each part is passed on as it comes.

**Cost.** Such a load takes a call to the engine and a copy for each part.

**Tests.** `lost_flow_denies_sound_ones_before_it.py`, `read_anywhere_hangs_when_short_of_room.py`.
