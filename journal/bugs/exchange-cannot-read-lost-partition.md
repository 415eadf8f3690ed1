# An `Exchange` could not read a lost partition whose sources were sound

**Found by** the tester of the Python client, but for the wait, which was known.

**How it showed.** With a host down that had two lots, every read raised `BadManifestError`. A reader on a full or draining host took a lost partition there, and no other could then read it. A read that began within 7 s of the loss waited for 60 s.

**Cause.** Each read looked for lost lots once, before it began. It made a move for each lot though moves name hosts, took all of them whichever partition it wanted, and never replaced a stand-in that was `blocked`.

**Fix.** A read looks every 2 s for as long as it lasts, and acts only if no host has its own partition. It names each host once, counts a blocked stand-in as lost, and passes over hosts that drain or have been blocked.

**Test.** `python/exchange_is_unreadable_after_second_loss.py`, `python/exchange_pins_lost_partition_on_blocked_reader.py` and `test_a_read_that_begins_before_the_loss_is_noticed_goes_on_soon`.
