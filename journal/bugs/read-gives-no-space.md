# A read of a complete flow gave `no_space`

**Found by** the soak, whose checker was then made to excuse it. A test of the bytes gave it a script.

**Cause.** The readers of a flow with no room to be fetched again were handed the refusal that is meant for a submission, where 429 says that nothing was admitted.

**Fix.** They get `unavailable`, with the cause and a time to retry. The soak's checker no longer excuses `no_space` on any read. It also excuses a needless refetch
only for a copy that was saved before its host's reads recovered, and not for good.

**Tests.** `read_gives_no_space.py`, and `a_reader_hears_that_a_lost_flow_has_no_room_and_gets_it_once_it_has`.
