# An `Exchange` failed while its lost maps were being run again

**Found by** the tester of the Python client.

**How it showed.** A host that had mapped and received was lost. If its maps waited in the executor for longer than the host timeout, the coflow failed with `host_lost`. If it came back without its files, the coflow failed with `source_missing`.

**Cause.** The reroute of the receiver made the coflow need the lost sender again, and that sender kept each entry until its map had been written elsewhere.

**Fix.** Before it reroutes a receiver, the owner moves the lost maps to its own host as late sources, which may take any time. A new attempt moves the entry on, or on that host links its files into place. `finish` asks again for a map that stays late.

Putting off the reroute of the receiver would not have done, since a silent receiver fails the coflow too. Independent batches have no second copy.

**Cost.** One more reroute for a loss. An owner whose host drains, or has no root that it can write in, [uses a relay](exchange-owner-cannot-park.md).

**Test.** `python/exchange_fails_while_lost_maps_run_again.py`, `python/exchange_discards_rewritten_map_after_reboot.py` and `test_finish_asks_again_for_a_lost_map_that_was_not_written`.
