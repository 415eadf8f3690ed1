# A review of the tests that changed since 0.7.0

When a test fails, the system is fixed. A test that is itself wrong is replaced with one as strict. This is a model's review, by one that wrote none of the changes.

Its first part covers 5052770d to df841707. **Every ruling there comes from reading.** [Later changes](#the-changes-after-785fc937) have a section of their own.

## Rulings

"Ordered" means a cost of what the manual promises.

| What changed | Ruling |
|---|---|
| Expected failures that may now pass: the fault scripts, and `corrupt_map_waits_for_its_copy` | Weaker (1, 2) |
| `checks/`: `upgrade_explains` takes `source_changed` | Weaker (3) |
| Soak: `may_be_forgotten` | Weaker (4) |
| `device.py`: `spread_stage` | Stricter in using both disks, but a case is lost (5) |
| `restart_fails_preallocated_file_on_busy_xfs` | The sound file's failure is ordered, but a case is lost (6) |
| `test_split.py`: types that are left out | Their refusal is ordered, but the filter is too wide (7) |
| Soak: `is_handed_over`, `lacked_room_for` | Ordered, by `copies.md` and `api.md`. Each needs the error's words and its recorded cause |
| Soak: `refuter`, `members_with`, `right_bytes`, second reads of failed coflows | Stricter. The lag that is allowed is the simulator's own 5 ms |
| `copies.rs`, `rivals.rs`: `host_lost` for `data_lost` | Ordered. `sources.md` already gave that answer for a silent sender |
| `binding.rs`: no unread source is sent after a restore | As strict. It wants one exact end, now the opposite one for bound sources, and the coflow answers `conflict` as before |
| The tests of fragile sources, the clock's eras and Spark's `Digests` | Gone with their mechanisms. `link/era.rs`, `ObjectCheck` and `TallyCheck` test what replaced the last two |
| `racks.rs`: 145 seeds for 29, and 64 for 8 | As strict. The old seeds, the limits and the quantile stay |
| `a_slow_disk_is_a_wait_though_no_link_is_busy`: a source at 30 s, not 3 | As strict. The check stays, and at 3 s the slow answer hid the wait |
| Store: `reuse.rs` | As strict. It names the one real flow that is now found, and still allows no forgery |
| Store: `journals.rs` | Stricter. A second start must find the name too |
| Store: `hangs.rs`, `damage.rs` | As strict. Each loses a race in its set-up, and keeps its assertions |
| Store: ranked writes wait for no sync, in `way.rs` | As strict, for a changed design |
| `stand_ins.rs`, `formers.rs`, `lost_records.rs`, `loans.rs`, `port.rs`, the walk's new steps | Stricter |
| `verdict_drops_former_copy_for_silent_stand_in`, scripts that no longer lock memory or rest disks, removed marks of failure | Stricter |
| `tcp_listener_is_plain`, deleted | Stricter as `tcp_listener_hides_tokens_and_flows`. `api.plain` in three scripts is ordered |
| Ten thousand hosts, `lost_writeback.py`, `one_stuck_read_loses_whole_disk`, waits in set-ups, version numbers | As strict |
| Replays fail no sync before a first journal | Ordered. Such a daemon refuses to start |
| Dask's tests of values, `test_checksums.py` | Stricter. Exact values replace refusals |
| `test_hold.py`, `test_exchange.py`, Spark's races, Java options and longer wait for events | As strict |
| `one_daemon_dies` | As strict. The old check runs with `keep=never` |
| `.ci/run`, `checks.rolling` | Stricter. A failed check still fails the run, and upgrades from 0.7.0 are added |

## Weaker changes, and their replacements

1. **`tests/faults/test_faults.py`.** Any expected failure may now pass, where only six could. A script that has stopped reaching its bug no longer fails the run.
   Put back `strict="# Shows by chance" not in lines`, and that mark on the six scripts. Mark another only if it is seen to pass with its bug still there.
2. **`clients/spark/harness/readers.py`, `corrupt_map_waits_for_its_copy`.** It passes whether or not the read waits.
   Put back `require(outcome.seconds > seconds, "it is expected to wait")`. If the wait is mended, require `outcome.seconds < seconds`, and remove the known issue.
3. **`checks/record.py`, `upgrade_explains`, and `checks/copies/history.py`.** The new excuse covers sources that 0.7.0 had bound, which must resume. So an upgrade that lost their recorded sums would pass. No run has needed it, and no forgery tests it.
   Remove the `source_changed` entry and case. If a run needs them, excuse only a source that no answer had bound before the stop. Add a forgery to `checks/doctor.py`: this failure for a bound one.
4. **`tools/sim/src/chaos/calls.rs`, `may_be_forgotten`.** It excuses a known issue that takes a keeper's restart and a move of its groups, and checks for neither.
   Unless the later releases exceed `max_tombstones`, also require that a keeper has booted since the first of them, and that the list of hosts has changed since that boot.
5. **`wrong/absent_disk_gives_data_lost.py`.** Its flows went from 256 to 128 KiB, since a longer one can fail in mid-answer. That case is now untested.
   Also save and read `Stage(c).without_sources()`. While the disk is away, allow `ok`, `unavailable` or a broken answer, but never `data_lost` or other bytes. Once it is back, require `ok`.
6. **`stopping/restart_fails_preallocated_file_on_busy_xfs.py`.** Its two files moved to two disks.
   Run it with both on one disk too. The lost file must give `source_missing`, and the sound one that or `ok`. This has since been applied.
7. **`clients/python/tests/test_split.py`, `tables`.** The product's own `is_exact` chooses the cases, so a type that it wrongly refused would drop out unseen.
   For each table that is left out, assert `"extension" in shape`. No other drawn shape may be refused.

## What is applied

| | What came of it |
|---|---|
| 1, 2 | They stay. A known issue that passed by chance once failed a whole run, so such a pass is only reported |
| 5, 6, 7 | Applied |
| 3 | The narrow excuse and its forgery, since an unbound source does fail at an upgrade by design |
| 4 | Applied. Seed 83000338 still reaches the excuse, and meets both conditions |

A second model read two later changes: the fifth's replacement, and the [excuse for a draining stand-in](random-failures.md#chance-failures-before-080). It narrowed both, and that is applied.

A third read the relay in [`drain_returns_after_taking_another_batch`](random-failures.md#a-drain-that-ended-before-its-batch). It is as strict: the batch still comes after the count of 0 and before the command's last word, now in every run.
Both forms passed on any refusal, and on a command that failed. The script now wants the command to succeed, and the refusal to be `draining`. Ten runs of ten pass.

## The changes after 785fc937

A fourth model, which wrote none of them, read these and ran what the tables say, on three cores of a busy machine. It also read the changed walk and the scripts on slow proofs, which the first review had left.

| What changed | Ruling |
|---|---|
| `read_table_rounds_ids_beside_nulls` takes a `TypeError` for an index or lists | Ordered, by the client's manual. The exact ID is still required |
| The scripts on slow proofs have no 8 s for a source that needs a proof | Ordered, by `sources.md`, and a known issue |
| `most_takeovers`: 200 at each host, for 600 in all | Ordered. `limits.md` allows each of four hosts 178. It is stricter for any one host |
| `mended_split_leaves_coflows_unavailable` repeats its command, and waits for one cluster | Ordered, by step 4 in `failures.md`. The old form failed one run of three, and the new one none of thirteen. No split forms now, so the remedy for one is untested |
| A replay removes `.kept-from` files before it counts leftovers | Ordered, by a known issue, and only on a disk that it has corrupted. The restart would also hide a leak in that host's memory, in about one run of seventy |
| Soak: drafts in keepers' records, and a status after 7.5 s | As strict. Each excuse keeps its condition, and gets the fact that it lacked |
| Soak: `may_be_forgotten`. `checks/`: `upgrade_explains` | Stricter |
| `overload_of_many_hosts_is_not_refused`, `nor_is_a_slow_disk_under_hundreds_of_coflows`, removed marks of failure | Stricter |
| `drain_returns_after_taking_another_batch` | Stricter. The host refused the batch in both runs, as it did in the old form |
| `keepers_whose_clocks_stay_...`: 25 hours, for 7 | Stricter. The old case is now a test that must pass |
| `waiting_kept_sources_starve_other_tenant` is unmarked, and quiet | As strict. CI runs a smaller script of the same fault |
| `nothing_is_given_up_on_...`, `a_transport_that_was_at_rest_...` | As strict, for a changed design. Each adds a step with no lapse, and still wants the lapse |
| `the_earlier_copy_is_known_though_...` wipes a sibling's holder | As strict. Every assertion stays |
| `unsynced.rs`, `upload.rs`, `rescue.rs`, `wide.rs`, `read_anywhere_idles_...`, `repeated_share_...`, Spark's `halves.py` and `ObjectCheck` | As strict |
| Half of the walks and a third of the soak's seeds take the shortest steps | The checks stay, but each walk has only one of the two forms. With the halves swapped, 94 of the 95 tests passed once. `every_short_walk_keeps_the_promises` was stopped unfinished |

These were weaker.

| Test | What it had lost | Now |
|---|---|---|
| `a_flood_is_limited_though_none_of_it_has_ended` | 150 became 300 for one receiver | The product admits 285. The old test is back as `a_flood_to_one_receiver_is_limited_as_soon_as_one_to_three`, and is expected to fail |
| `exchange_fails_if_lost_host_returns_empty` | The host waited for the shuffle, and did not return after 10 s | The old timing passed six runs of six. It is close to the fix's own, so it is the quiet `exchange_outlasts_host_that_returns_empty_in_ten_seconds`. A return after 1 s failed all of 13, and is expected to fail |
| `read_table_rounds_ids_beside_nulls` | Its control took the error too | It does not |
| `..._stays_until_it_is_copied` | A host that served nothing had 10 s to be let go, for 3. A read with no digest passed | Both checks are back, and pass |
| The scripts on slow proofs | The `final` source's 3 s. It could have waited until the others failed | Two quiet scripts, `final_source_is_prompt_...`, have that limit. Each passed three runs of three |
| `bytes_that_never_come_soon_cease_to_count` | Its earlier end is stricter, but nothing reached a claim's longest life | `so_do_bytes_that_only_trickle_in` does, and passes |
| `a_burst_costs_slow_hosts_under_twice_...` | It was deleted, since it passed before the fix too | It is back as a guard, and passes |
| `repeats_and_detours_keep_slow_hosts_slow` | Its 90 s became a ratio, which allowed 300 s | It has both limits. `burst_keeps_slow_receivers_slow` runs the case that is expected to fail. **Neither was run after this change**, since they need a quiet machine |

## Not checked

- The finders' own scripts on slow proofs, which were not kept. The 3 s are taken to have been for the `final` source, and the 8 s for the others.
- Up to 785fc937, unit tests inside `src`, beyond a search for removed assertions and tests. Two assertions left the product itself: "a sheaf is offered once" and "each call has a place of its own".
- The golden files, and whether new tests fail on 0.7.0. The successors of deleted tests were judged mostly by their names.
- Spark's `application.py`, `install.py`, `jobs.py`, `row_jobs.py`, `study.py`, `versions.py`, `width.py` and `RddJobs.java`.
- The benchmark's stages now allow unbound sources. That is no test, but its figures cannot be compared with earlier ones.
