# A restarted receiver with plenty of room answers `no_space`

**Found by** a record of clients' requests.

**How it showed.** A flow of a lost batch was read within a second of its receiver's start, while another coflow had yet to rejoin. The host had 28 GB free.

**Cause.** Just after a start no room is given out, since reservations may come back with their shares. That wait was written as a `no_space` error, and the code that makes way for other batches passed it on to readers.

**Fix.** The wait comes before any judgement of room, and only sets a timer.

**Test.** `restarted_receiver_claims_no_room_for_lost_batch`.
