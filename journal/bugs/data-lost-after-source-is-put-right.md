# A read gave `data_lost` after every source was put right

**Found by** tests of the core, in a random run. For about a second, some seconds after the repair, a read got 410.

**Cause.** A wrong copy that had been fetched before the repair was taken for what its source has now, however old it was.

**Fix.** A disproof dates from the first copy that it rests on. If a reader came more than a second after that, the copies are fetched again before it is refused.
Only a reader that finds none waiting counts, or a stream of them would keep the first from ever getting an answer.

**Cost.** One more fetch of the unproven flows, at most, before a reader hears `data_lost`.

**Test.** `data_lost_after_source_is_put_right.py`.
