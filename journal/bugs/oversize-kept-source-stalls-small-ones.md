# A source that can never fit stalls small ones

**Found by** the tester of the fixes to batches and sources.

**How it showed.** A coflow of 1 s took 70, 71 and 11 s beside a saved flow that was too large for their sender.

**Cause,** by reading. Our fix has sources that are short of room take turns. One keeps its turn through all its retries, and nothing sees that it can never fit.

**Fix.** A turn is one try, and a source's loan waits for room for 1 s instead of 10. Turns of three tries alone still took 38 s, since each kept nearly all the room through that wait.

A source gives up once its own turns have taken a host timeout. Its tester found that this failed the last of a long line that kept moving. The count now starts again whenever another that had waited finds room.

**Cost.** A source that is short of room gives back its flows, and fetches them again, up to ten times as often.

**Tests.** `kept_source_gives_up_in_moving_line.py` and `oversize_kept_source_stalls_small_ones.py`.
