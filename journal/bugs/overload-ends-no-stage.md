# Overload ended no stage

**Found by** the measurements of overload, and by the tester of load.

**How it showed.** At ten times the peak, no stage ended, and over 50,000 waited. Stages with no declared size fell to between 8% and 31% of the peak at three times it.

**Cause.** A [limit](../overload.md) began only when a slow transit ended, and in a flood none did. And a stage of unknown size was timed only to its admission, which stays prompt while its data starves.

**Fix.**

- A limit also begins once 64 transits are under way, and the oldest is half a second old and has no doubtful member.
- A transit that a prompt one has left far behind no longer counts. Otherwise coflows that wait for a full disk would pass for a flood.
- A stage of unknown size is timed to its verdict, if it then proves to be short. Until then it counts as under way only for twice the time that such stages take, so large ones do not use up the limit.

Six daemons shared one core of a busy machine, in a debug build.

| Stages | Offered, in peaks | Ended, of the peak | Under way at the end |
|---|---|---|---|
| Undeclared | 3 | 110% | 152 |
| Declared | 10 | 56% and 64% | 140 and 155 |

**What is left.** That is under the 80% that is wanted. The API's threads took 49% of the core, to read and refuse calls, and none of the daemon's own functions took 1%. To refuse without the engine would save little of that, and was not built.

**Cost.** Tiny stages of unknown size can now be refused, as declared ones are. That includes the false refusals on a disk that takes over half a second to sync.

**Tests.** `a_flood_is_limited_though_none_of_it_has_ended`, `short_coflows_of_undeclared_size_are_limited_too_and_large_ones_are_not`, and the scripts `tenfold_overload_ends_no_stage.py` and `undeclared_stages_collapse_under_overload.py`.
