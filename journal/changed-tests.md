# A review of the tests that changed since 0.5.0

When a test fails, the system is fixed. A test that is itself wrong is replaced with one as strict. A reviewer who wrote none of the changes held each to that rule.

The review covers 2b4d0621 to 681e08ad, the stricter check of copies (cb5a69d5), the soak's changes (5e151a18) and the bounds on kept sources (7677eacc). Verdicts come from reading, except where a run is named. No Rust or Spark test was run. A star marks a change that was not on its author's list. `docs/guarantees.md` is unchanged.

## Loosened

| Test | What changed | A replacement that is as strict |
|---|---|---|
| `random_loss_does_not_shut_a_racks_link` | Its one seed took 3,437 ms against a limit of 3,000. Two of five seeds may now take 7,000. The fix did not cause the slow runs: by the author's figures, 6 of 24 seeds were over the limit before it, and 2 after. So the old test passed by luck, but the new one accepts the slow runs | Keep the five seeds as a guard. Add a test that each of seeds 1 to 24 takes under 3,000 ms. Until the slow runs are fixed, mark it as expected to fail and list a known issue |
| The soak's `cancel_if_restored` * | "Has been restored" is believed in any run that *may* copy a directory, which is one in four. The coflow is then cancelled, so a false refusal goes unseen | Note each start from a copy. Believe the refusal only if one of the coflow's keepers has had such a start since the coflow began |
| CI's `clients/spark/check --short` * | It ran the debug build and now runs the release build, which has no debug assertions | Set `TAGFLOW` to the release build only for `ordeals`, as before |
| Dask: `test_no_map_runs_again_for_a_daemon_that_is_away_from_readers` | Deleted. Its replacement has no daemon that returns during the query | Restore it. Allow a fallback, and require the right rows and just two coflows |
| `test_a_read_resumes_at_its_place_in_the_buffer` | The mock raises `IncompleteRead`, not a reset. That bypasses `_is_applications`, the very code that changed | Run it with both errors, raised by `Mock(side_effect=error)()`. A run confirmed that such a reset is not taken for the application's |
| Spark: `daemon_returns_after_host_timeout` | It must now pass, but has 40 tries where it had 20 | Give `within_stage` a count, and pass 20 |

## Necessary results of right fixes

| Test | What changed, and why it stands |
|---|---|
| `failed_coflows_holder_leaves_on_old_word.py` | A spare copy now goes after `drain --cancel`, so the old script stops in its setup. In runs, both new cases fail on 0.5.0 and pass now. But the heir no longer leaves. To keep that case, take the old script and move the cancel to just after the flip or the wipe. That too failed on 0.5.0 and passed now, twice each |
| `heirs.rs`, two tests | The batch comes 10 s into the drain, not 20 s, since a host that has said that it may stop takes no more. One assertion before it went too *. `drained_host_takes_batch_of_open_coflow.py` has the later case |
| `reroutes.rs`, two tests | They wait 10 ms of simulated time, since a read-back now comes before the deletion |
| `batches.rs`, `readings.rs` | A silent holder gives `host_lost`, not a final error, and a failed coflow's read names the holder. Each answer is still exact |
| `loans.rs`, `formers.rs` | A failed coflow's saved flow must be served, where it had to be refused |
| `leases.rs` | A stranger's hold gets `NothingToHold`. The lease must still lapse |
| `no_plan_drops_a_holder_that_is_not_replaced` | It skips only holders that have left the cluster. The demand for over 500 replacements stays |
| Seven fault scripts and `checks/maintenance.py` | They remove hosts by command before the reload, which no longer does. Two ignore the command's answer: one always allowed a refusal, and the other asserts the reload's |
| `joining.rs`, `moves.rs` | They require that a reload removes no host |
| `earlier_reload_undoes_later_one.py` | A new trigger, for the same reason. Its author saw it fail on 0.5.0 |
| `commands.rs` | Declared sizes were the bug. It checks the bytes saved |
| Dask: `test_a_query_fails_if_a_daemon_stays_away_from_readers` | It required a failure. Its replacement requires the right rows and no new run |
| Spark: `silent_host_is_given_up` | It sets `lostAfter`, since giving up by default was the bug. Its assertions are the same |
| The soak's streams * | A whole stream may end as cancelled. The history's checker still requires that someone asked for that |

## As strict, or stricter

| Test | What changed |
|---|---|
| The mark `# Shows by chance` * | It only lets a script that is expected to fail pass. A crash still fails, and without `# Expected to fail` it does nothing. But nothing now tells when such a bug is fixed. The mark is left over in `returning_receiver_makes_batch_lost.py` and `unmounted_disk_denies_failed_coflows_flows.py`, and should go |
| `scan_reads_page_cache.py` * | Its first version was wrong: it wanted a repair from a source that the rig had deleted. It now has two copies, fails on 0.5.0 and passes now. In a run it did the same with one copy and its source, which is worth adding |
| `exchange_sends_map_that_its_disk_lost.py` * | It writes one map first, so that only the sync can notice the fault |
| `replaced_data_unseen_behind_new_index.py` | It allows for the source being read twice. Its limits stay, and 20 tries must still count. It has not been rerun on a build with its bug |
| `compaction_in_turns_loses_flow.py`, `failed_coflow_hides_spare_copy.py` * | They list segments before the start, which ends a race of their own |
| `block_clones_outvote_paused_originals.py` * | It gains an option for a further case |
| The chart's seven scripts, their rig and `packaging/helm/check` | Three rigs became one. The disk must keep 15%, not 10%. The rack may take 10 s to appear, but a wrong one fails |
| `device.py`, `stage_load.py`, `test_faults.py`, lint comments | New options with the old defaults. Rigs are not run as tests |
| `seal/tests.rs`, `config/join.rs`, `rules.rs`, `damage.rs`, `proof.rs` * (the last) | More assertions |
| `a_move_ends_whoever_stops_at_any_point` * | 25 cases, among them the old 10 |
| `a_copy_gets_a_flow_again_though_its_request_overtakes_its_acknowledgement` * | A lag of 20 ms favours the race that it is about. Its assertions are the same |
| The protocol's `walk` * | It also reads everywhere. It no longer counts a batch whose addition gave an error |
| `checks/copies` | It gains holds, rolls and `losses_are_final`. Blame takes three quarters of the host timeout, not one. The new story changes what a seed draws, but none is removed |
| The soak's rules | Losses, deletions and waits for room are compared with the disks. Excuses for leavers and hung disks apply only to new seeds. A repair's time now counts from the verdict at the earliest * |
| The soak's reads with a loan * | `wrong_host` is repeated for 3 s before it counts, as the daemon of 0.5.0 already does. `data_lost` beside a doubtful disk becomes `unavailable`, also as in the daemon |
| The soak's faults | A restore past what a shrunken group can bear becomes a plain restart, in old seeds too. The bound is that of the guarantees' table, if evicted hosts are not counted, which that table should say. A drain that a late restart revives is ended again |
| Spark's harness, the rest of CI, and fixtures | Moved helpers, locks, new fields, and more checks |

## What was done about it

The racks' limit has its test that is expected to fail, Spark's check has the debug build again, both Python tests and Spark's 20 tries are restored, and the heir's leave is `failed_coflows_heir_leaves_on_old_word`.
`cancel_if_restored` is still loose, and is a known issue. The stricter check of copies is not merged: on 0.5.0 it showed a read that gave `host_lost` 2.3 s after a kill, with a host timeout of 8 s. This build passed it six times of six, but CI's roll from 0.5.0 has the same rules, and would fail by chance.

## A second review

It covers 7a8f8b8f to ebce3d2a, and the test of visits (b042f18e). The reviewer wrote none of the changes. Verdicts come from reading: nothing was built or run, and the figures are the authors'. A star marks a change that was not on its author's list.

Some promises are narrower now. `docs/guarantees.md` adds that new coflows wait after a power cut in a small cluster. In `docs/failures.md`, a quorum that loses its state no longer "costs only time": its undecided coflows stop.

### Looser without need

| Test | What changed | Was the old test wrong? | A replacement that is as strict |
|---|---|---|---|
| The soak's copied directories | A host restarts on a copy only within the budget of lost state, so the new rules for a restored quorum are never soaked. A copy also uses up that budget, which turns later losses of disks into plain restarts * | Its excuse was, but not its workload | Draw copies as before, and note when one passes the budget. Only after that, believe `conflict` and accept the restore |
| The seeded test of proposals, in `membership/tests/rules.rs` | It relies on `Chain::check`, which now allows a destroyed quorum | No. Only `GiveUp` may destroy a quorum, and the test never proposes that | Assert in the test that each group has fewer destroyed voters than a quorum |
| `a_quorum_of_second_machines_waits_for_an_operator_also_after_a_restart` | Its coflows are cancelled first, so none is open | No: its steward runs throughout, so the old answer still holds | Cancel half, and keep the old assertion for the rest |
| `stale_witness_bars_second_upgrade.py` | The port adds a write to the root. Without it, the tester's script still fails | No | Keep the tester's form too, as expected to fail, and list a known issue |
| `await_senders_skips_long_silent_sender.py` | It requires the wait and a complete coflow, which is stricter. But it rewrites the source only after the verdict, so it cannot see later bytes being sent | Yes: `source_changed` was right, in 12 of 60 loaded runs | Add the old order, and allow the first bytes or `source_changed` |
| `stand_in_denies_saved_batch.py` * | Its steps are the same, but a refused reroute no longer fails the coflow. Its bug was in reads of a failed one | No | Cancel after the five reads, and repeat them |
| `checks/keepers.py` | It runs `restore accept` as soon as the witnesses are back. Nothing is asked in between | Yes: one witness may have missed the cluster's growth | Repeat its submissions and cancels before the accept |
| `bytes_that_a_failed_sync_destroyed_are_written_again_before_they_are_acknowledged` | The second fault waits for the first one's mend, and so can never hit it | Its count probably was. The cause is not proved | Run it without the wait too, with the same checks of the bytes and at least one failure |
| `a_path_counts_against_the_device_that_its_links_lead_to` | It waits for room on the device without end, so a leaked visit hangs it. Its assertion is the same | Yes: all tests share one count of visits | Give the wait a deadline |
| Spark: rows that enter one cycle at different objects, in `batches.py` | The case is deleted. Such a harmless rerun now counts as a move, which stops the job and gives no wrong answer | No | Restore it as expected to fail, and list a known issue |
| Spark: `unseen_moves` | It must now pass, with four kinds, which is stricter. But it reads by an iterator, and its first case, two jobs of half the partitions each, is gone | No | Add `timed_in_turn` to `moved_rows_fail_the_job` |

### Necessary results of right fixes

| Test | Verdict | Was the old test wrong? | What changed |
|---|---|---|---|
| `restored_hosts_wait_beside_transient_peer.py`, `lone.rs` | Looser on availability, stricter on safety | Yes: one peer may be stale | They require the wait, its advice, and the old answers after `restore accept`. `lone.rs` gains the case of one copy |
| `restored_keepers_delete_moved_copy.py` | As strict | Yes, likewise | It accepts the restore. Its assertions are the same |
| `four_lost_voters_block_reads_for_good.py` | Stricter | It lacked a step | It repeats `hosts destroyed` after the accept, and must now pass |
| `an_open_coflow_stops_only_if_a_quorum_was_restored_or_wiped` | Stricter | Yes: it let a coflow go on that a quorum had forgotten | It replaces a test in `behind.rs`, with wiped disks and every count of losses. The lone host's case is gone * |
| `the_two_never_both_make_a_quorum` | Looser on availability, stricter on safety | Yes: it let a resumed machine vote | That machine must be refused until it restarts, and then give a verdict |
| `a_copy_stays_one_until_it_is_confirmed` | As strict | Yes: a restart forgot that the store was a copy | An accepted store stays a copy until it is confirmed |
| `a_bad_sector_is_blamed_on_the_flow_that_lies_on_it` | Stricter | Yes: it asked for a start that freed saved flows | The flows are indexed first, and the sound ones are read afterwards. `removal.rs` has the case without an index |
| `a_call_ages_on_its_way_whatever_the_clocks` * | Stricter | Yes: it let a wrong clock hide a delay | The delay must count under any clock |
| The soak's operator | Slightly looser | Yes: one sound host no longer confirms copies | It accepts copies while any founder is unconfirmed, and not only host 0 |
| `rollback_deletes_copy_of_open_coflow.py` | Looser: nothing will tell when its bug is fixed | Its strict mark was: the result depends on who is steward when | It gains `# Shows by chance`. To fix the order of its stewards would let the mark be strict again |
| The walk's count of copies | Stricter, but for three walks that are no longer played | Yes: it counted dropped and unsaved bytes, and then destroyed the last copy | A disk that is away loses discarded flows. Three of the four expected failures in `four_steps.rs` are deleted, and the fourth must pass |

### As strict, or stricter

| Test | Verdict | What changed |
|---|---|---|
| `two_copies_outlive_a_rack.py` | As strict | The old test was wrong: a third copy stays until the others are read back, as the manual says. Both listed holders must serve at once, and the third copy must go within the same 30 s |
| `.ci/run`, `test_faults.py`, Spark's `testbed.py`, the mark `# Takes minutes` | The same checks and limits, under less load | Fault scripts run after Spark, 32 at once and not 24, each in its own session. The old order starved them: 17 of 640 failed on a saturated machine, mostly by a time limit |
| `rig.py` | As strict | It waits for the founders' first votes, and for a pause to take effect. Both were races of the scripts. A founder that has never voted is a known issue, with its own test |
| `checks/copies` | Stricter | A host must be away for most of the host timeout to be blamed, and a loss must be final. A roll from 0.5.0 is judged no more loosely than before. But a cut is noted for both its sides, so a long one still excuses every host. The first review was wrong to say otherwise |
| The soak's `cancel_if_restored`, and its streams | Stricter | That excuse is deleted, and a stream may no longer end as cancelled |
| The rest of the walk | Stricter | It gains holds and a bound on packets, and reports every broken walk. A failed independent coflow's drain must end |
| `retired_pod_takes_its_flows.py`, `packaging/helm/check`, `seal/cipher.rs` | Stricter | More cases, one more right, and both modes. The old sealed bytes stay |
| The register's model * | Stricter | It gains twins and noticed losses, which are off in the old cases. The test of twins takes minutes, and runs only on request |
| Marks of expected failure | Stricter | Those of fixed bugs are removed. No test that passed has gained one |
| Golden tests *, `http/threads.rs` *, five scripts' cluster names *, two scripts of upgrades, the chart's rig, `TallyCheck` | As strict | New fields, flags and names, and one JVM for all cases. No expected bytes changed |

### What was done about it

Ten of the eleven loosened tests have their cases back, and the reviewer read those changes too. Two of them now record known issues: Spark's cycle, and `stale_witness_bars_upgrade_just_after_restore.py`, whose mark is not strict and which its author did not run.
The soak still never restores a quorum of keepers. That is a known issue.

## A third review

A model that wrote none of them read the changes from 326b828a to 200035f5. It ran nothing.

| Test | Verdict | Was the old test wrong? | What changed |
|---|---|---|---|
| Spark: `daemons_restart`, `executor_is_lost`, `daemons_freeze`, `one_daemon_dies`, the ordeals that use `in_mid_transfer` | As strict | Yes: the job could end with no transfer | A job that ends before its fault lands runs again, for eight tries in all. Every try's rows are checked, and one fault must land |
| Spark: `labels`, `priorities` | Looser | Yes: the same race | A missing label in `top`, or a missing priority, also earns another try. To restore: fail if the coflow is listed without it |
| Spark: `strangers_and_cancellation` | Looser | Yes: the same race | A job that survives its cancellation earns another try, and its rows go unchecked. To restore: repeat only a job that had ended, and check its rows |
| Spark: `metrics_and_verdicts` | Slightly looser | Yes: a stage that reads only deposits has no coflow | Any job with no coflow runs again. To restore: require that all its bytes were kept |
| Spark: `driver_dies` | As strict | Yes, and it still has that race | It fails at once, and not by a timeout, if there is no transfer |
| Spark: `host_is_killed` | As strict | Yes: all reads could be on the killed host | Reducers do not wait for locality. The assertions are the same |
| Spark: `other_values_pass`, `harmless_reruns_pass` | Looser, as the cost of a fix | They required a shortcut that gave wrong rows elsewhere | `other_flags`, `first_flags` and the time column of `keyed_sql` are gone, since such jobs are now stopped. `used_up` is new. To restore the cover: move the three to `unseen_moves` |
| Spark: `split_shuffle_loses_rows`, `sorted_lists_stop_job`, `long_tuple_exhausts_heap` | Stricter | No | They must now pass, as `readings_must_agree`, a case of `other_values_pass`, and `long_tuple_fits`, which CI does not run |
| Spark: `unseen_moves`, the cases of `TallyCheck` | Stricter | No | Each has one more case |
| Spark: `ObjectCheck` | Stricter, but for one case | No | The deep chain is gone, since a job's own objects are no longer serialized. An unknown collection may not be iterated. Large objects, long tuples and a row's bounds are new |
| `leases.rs`: `a_reader_that_is_cut_off_keeps_the_lease_until_its_host_is_evicted` | Stricter on keeping, looser on freeing | Yes: it required a deletion under a live read | The flow must be there at 70 and 250 s, and gone at 400. It had to be gone at 70 |
| `leases.rs`: `a_lease_lapses_though_its_receivers_die_one_after_another`. `holds.rs`: `a_host_that_dies_after_its_hold_has_ended_keeps_no_lease`, `a_hold_that_a_restart_has_ended_leaves_the_record` | Looser, as the cost of a fix | No: they held the old bound | A lapse now awaits a dead receiver's eviction, so waits of 50, 100 and 300 s are 350, 400 and 400. The old bound cannot return without the loss |
| `walk/promises.rs`: "a copy outlives the lease" | Looser, by more than the fix needs | No | It waits 300 s more after any `Destroy` or `SwitchOff`. To restore: only while a receiver or holder is still down |
| `copies.rs`: `a_copy_that_cannot_be_proved_is_kept_until_another_is_saved`, `an_unproven_copy_that_cannot_be_read_is_not_put_back_unread`. `rivals.rs`: `no_flow_is_fetched_until_the_senders_digests_make_the_receivers_sum`, `while_no_choice_is_right_the_earlier_copies_stay` | As strict | Yes: they took a provable flow for unprovable | The other receiver is killed first. The assertions are the same, and `the_other_receiver_proves_only_the_flows_that_are_right` has it alive |
| `formers.rs`: `a_former_receiver_serves_its_copies_if_the_coflow_fails` | As strict | Yes: it relied on a false `source_missing` | The two receivers are cut off from each other, so the failure is real. `walk/stories.rs` requires completion without the cut |
| `rollback_deletes_retired_copy` | As strict | Yes: the same | The coflow is failed by a truncated source, which is deleted before the rollback |
| `twins.rs`: `a_quorum_of_second_machines_waits_for_an_operator_also_after_a_restart` | As strict | Yes: it contradicted `docs/failures.md` | Undecided coflows must answer `conflict` |
| `a_deposed_steward_gives_no_second_verdict_with_a_wiped_quorum`, `a_former_copy_stands_in_for_a_reinstalled_senders_source`, `an_ordinary_coflows_former_copy_is_served_though_another_flow_is_lost` | Stricter | No | They must now pass. The first two have more cases |
| `readied_source_completes_with_later_bytes`, `upgrade_of_sender_fails_running_coflow`, `wiped_steward_sends_rewritten_late_source`, `rollback_deletes_copy_of_open_coflow`, `failed_coflow_denies_partly_changed_source`, `older_host_hangs_source_of_open_coflows_flow`, `oversize_kept_source_stalls_small_ones`, `refused_batch_blocks_drain`, `shared_late_file_blocks_other_batches`, `stale_witness_bars_upgrade_just_after_restore`, `exchange_fails_as_drained_host_restarts`, `exchange_split_partition_is_not_refetched`, `given_up_disk_lets_forgotten_batch_through` | Stricter | No | They must now pass, with the same steps |
| `nine_hosts_take_coflows_after_power_cut`, `power_cut_just_after_founding` | Stricter | No | The first has lost its 5 s sleep, and so replaces the second, which was expected to fail |
| `checks/faults.py`, `checks/disks.py` | Stricter | Yes: one wait gave up silently, and one never did | Both fail at the clients' deadline, with the hosts' states and logs |
| The fixture of `test_dask.py` | As strict | Yes: Dask could close a worker for good | `lost-worker-timeout` is an hour |
| `test_a_dask_query_gives_each_row_once` | Slightly looser | Yes: after an early kill no shuffle used Tagflow | The fault waits for the first coflow, so it never lands earlier. To restore: add an early kill that checks only the rows |
| `test_a_hold_outlasts_a_restart_and_ends_with_its_read_or_process`, `dask_holds_abandoned_shuffle_for_ever` | As strict | The first: Python's start raced a 1 s lease | Its reader starts before the lease. Neither counts the new file `tripwire` as a hold |
| `missed_call_sends_later_mapped_bytes`, `power_cut_changes_unsynced_source`, `control/cluster.rs`, `golden.rs`, `store/removal.rs` | As strict | No | In turn: steps moved to a rig, a fuller message, a new `cut_power`, new fields with the same expected bytes, a fourth disk's name |

### What was done about it

Spark's four loose retries were tightened as the table says, except that `strangers_and_cancellation` does not check the rows of a job that had ended before its cancellation. `driver_dies` lost its race, and the three dropped cases are in `unseen_moves`. `earlier_shuffle_must_agree` always loses a host.
`unmounted_bind_passes_for_new_disk` waits 30 s in its set-up, as the reviewer asked, and must now pass.
The walk waits longer for a lapse only while a receiver or holder is down, and the Dask test has two cases with an early kill. The fourth review read these changes.

## A fourth review

A model that wrote none of them read the changes from 200035f5 to 75ea21ce, with those to scripts that were added in between. Where a row says "Run", it ran that case once, on a build of 2b80d0d1. It only read the rest.

| Test | Verdict | Was the old test wrong? | What changed |
|---|---|---|---|
| `blocked_source_holds_later_batch_after_takeover` | Looser, and hides a regression | No | It must now pass, but has lost its limit of 5 s. Run: the call takes 11.6 s, and under 0.1 s on 0.5.0. The Rust test allows 16 s from the earlier call. `docs/sources.md` now allows the wait, but no known issue or changelog line has it. To restore: add a case with the 5 s limit that is expected to fail, and a known issue |
| The root of `checks.local` and `checks.copies` | Looser, and hides the cost of a fix | No | It is `in/sources`, whose parent never changes. Run: after a missed call, one new entry in the root and one in its parent fail a sound file with `source_changed`, where 0.5.0 completes. The changelog says so, but no test shows it. To restore: give `missed_call_fails_sound_file` that case, also expected to fail |
| `receipt_passes_for_fork`, `disks_in_turns_drop_saved_batch`, `returned_disk_loses_verdict`, `returned_disk_leaves_stale_share` | Looser, as the cost of a fix | They required a shortcut that gave wrong answers elsewhere | 0.5.0 takes the unlisted turns, so this release only merges what that wrote. Run: the old steps all fail now. The coflow answers `conflict` even with both disks back, and its saved flow is still read. The changelog has that cost. To restore: also take the turns under this release, and require `conflict`, no verdict, and the bytes of each flow that was saved before |
| `late_disk_ends_drain` | As strict on the merge, looser in its workload | Yes: a host with only an empty disk is now silent | The second disk has an older journal, and misses the drain by failing. The assertions are the same. A first version took that disk off the list, and was changed when it timed out. Run: that drain takes 60.6 s, the recorded wait for stewards, and the rest passes. To restore: add that case with 120 s, and give `plain_drain_lapses_while_its_disk_is_away` a case with `--move --wait` and a last restart |
| `late_disk_leaves_with_only_copy` | Slightly looser | Yes: the same | It has the same older disk. The new wait for stewards now holds `leave` and `drain --move --wait` for 60 s whatever else is true, so only `drain --wait` still tests the count of unknown flows. To restore: outwait a short host timeout before the first `may_stop` |
| `exchange_fails_for_room_after_brief_pause` | Looser: its bug is open again | No | It is expected to fail, since its fix caused worse and was undone. The pause lasts until the write ends, and not 3 s, so that it always fails. It is a known issue. Only a new fix restores it |
| Spark: `other_values_pass`, now `same_rows_pass` | Looser, as the cost of a fix | It required a shortcut that gave wrong rows elsewhere | `keyed_lists` must now be stopped. `sorted_lists` sorts its lists and sums decimals, and `own_keyed` has a constant double. So no job has a sum of doubles, and CI requires that two sound jobs are stopped. To restore: put the three old cases in `sound_jobs_are_stopped`, which CI does not run |
| Spark: `moved_rows_fail_the_job`, `moved_rows_were_cached`, `actions_overlap`, `only_winning_attempts_count` | Looser on availability, as the cost of a fix | The same | A retry, a `first` or a new iterator on changed rows had to pass, and must now be stopped. In the first two, an RDD that is built again must pass. The last keeps one RDD for both jobs. `actions_overlap` takes any error from its third iterator, and no longer ends with right rows. To restore: require Tagflow's message there, and the rows of a new RDD |
| `damage.rs`: `served_after_crash` | Slightly looser | No | Its segment has a random number, which the wiped header needs, and that test must now pass. But the flipped bits are no longer tried in a segment with a low number. By reading they are still mended. To restore: try both numbers |
| Spark: `strangers_and_cancellation` | Stricter | Yes, as the third review said | A job that outlasts its cancellation fails the check. The rows of one that had ended before are still unchecked |
| Spark: `labels`, `priorities`, `metrics_and_verdicts`. `walk/promises.rs`. `test_a_dask_query_gives_each_row_once` | Stricter | Yes, as the third review said | Each is tightened as that asked |
| Spark: `driver_dies`, `earlier_shuffle_must_agree` | As strict | Yes: the job could have no transfer, and no host might be lost | A job with no transfer is checked and runs again. The maps wait for two executors |
| Spark: `rows_alike_move_unseen`, now `alike_rows_stop_job`, `unseen_moves`, `harmless_reruns_pass`, the cases of `TallyCheck` | Stricter | No | The first must now pass, and each has more cases. Three pairs that are only alike now count as changed |
| Spark: `ObjectCheck` | As strict | No | The case for `Fields.captured` went with that function |
| `rig.back_up`, in `backup_just_before_crash_deletes_flows`, `backup_of_whole_cluster_before_power_cut_deletes_flows`, `copy_of_one_disk_hides_originals`, `restored_directory_hides_its_original` | As strict | Yes: the copy crashed if the daemon renamed a file | Only the copy is repeated, up to ten times, and nothing that is judged. The host still runs, and the second before the crash counts from the copy's end, as before |
| `foreign_directory_is_accepted` | As strict | Yes: a new host with a dead disk no longer joins | It gives that disk up first. The assertions are the same, and `lone.rs` has the silence |
| `plain_drain_lapses_while_its_disk_is_away` | Stricter | Yes: a silent host cannot answer `draining` | It must now pass: the coflow may not complete, and the next gets `draining`. Its old assertion is in `plain_drain_lapses_on_older_disk`, which is expected to fail |
| `late_disks_give_second_verdict`, `late_disks_lose_complete_coflows_for_good`, `reboot_revives_stale_witness`, `unmounted_bind_passes_for_new_disk` | Stricter | Their waits were short for a busy machine | They must now pass. Waits of 5 to 20 s are 30 or 60. Each bug was lasting or a wrong answer, which no wait hides |
| `ready_skips_open_late_source` | Stricter | Yes: it raced its own rewrite | It must now pass, with no 204 before the close, and with the bytes that the close flushes |
| `new_entry_hides_root_swapped_back`, `root_from_after_start_is_swapped_unseen`, `root_remade_before_call_fails_sound_file`, `unlisted_disk_lets_forgotten_batch_through`, `disk_given_up_at_upgrade_gives_second_verdict`, `disk_removed_under_old_release_bars_open_coflows`, `punch_past_flipped_header_hides_flows`, `next_batch_ends_waiver`, `dead_former_receiver_delays_failure`, `no_wrong_record_keeps_its_hosts_busy` | Stricter | No | They must now pass, with the same steps |
| `a_rerouted_receiver_leaves_an_open_ordinary_coflow`, the `--drain` of `exchange_at_quota_picks_full_stand_in` | Stricter | No | They must now pass, the second as `exchange_at_quota_names_draining_host`. A partly rerouted receiver is expected to fail |
| `removal.rs`: `a_power_cut_at_any_step_of_a_removal_loses_nothing`, `a_disk_that_goes_unread_is_missed_until_its_journal_is_given_up` | Stricter | The second: it let an unlisted disk go unmissed | The first cuts at 96 steps and not 64, as a removal has more, and keeps the old cuts and seeds. In the second, every disk must be back |
| `refused_twin_passes_healthz`, `removed_disk_bars_open_coflows`, `given_up_disk_lets_forgotten_batch_through`, `rigs/older_sender.py`, `moves.rs`, `lone.rs`, `golden.rs`, the simulator's node | As strict | The first: its wait could give up silently | In turn: the wait is asserted, two new options, steps moved to a function, new arguments, new fields with the same expected bytes, a new argument |

### What was done about it

No product code changed, and nobody else has read these changes. Each new or changed fault script gave the same result in 12 runs of 12, six at once on three cores, on a build of 612ef06e.

| Row | Its cover now |
|---|---|
| The blocked source | `blocked_source_delays_later_batch_after_takeover` has the 5 s limit, and is expected to fail: the call took 11 to 12 s. Its mark is not strict, since a slow takeover would use up the wait. It is a known issue |
| The checks' root | `missed_call_fails_sound_file_in_busy_root` is expected to fail. The checks keep their quiet root |
| The four scripts of disks in turns | One script, `unlisted_disks_in_turns_stop_coflow`, takes the turns under this release, in both orders, with a return by a restart and by a mount. It requires `conflict` from every call, and the saved bytes. It first restarts twice, so that both disks have the coflow's record. Without that, the disk that lacks it answers `not_found`, which is the known issue of a wiped quorum |
| `late_disk_ends_drain` | `late_disk_ends_drain_beside_relisted_disk` allows 120 s. `awaited_drain_lapses_while_its_disk_is_away` has `--move --wait`, and it and the plain case end with a restart |
| `late_disk_leaves_with_only_copy` | `late_disk_leaves_with_only_copy_after_host_timeout` gives the leaver a host timeout of 1 s. It failed four times of four on a build whose moves ignore unknown flows |
| `served_after_crash` | The flipped bits are tried with both numbers, and are mended in both |
| Spark's sound jobs | `sound_jobs_are_stopped` has `keyed_lists`, `own_noisy` and `summed_lists`. The last has one list where the old had three, and may pass, since a rerun can fetch in the same order. In one run all five of its jobs were stopped |
| Spark's `actions_overlap` | It is unchanged. `new_rdd_passes_after_overlap` requires Tagflow's message and a new RDD's rows. It passed its one run, so CI leaves it out |
| `exchange_fails_for_room_after_brief_pause`, and Spark's retries on changed rows | Not restored. Each needs a new fix, and is a known issue |

## A fifth review

A model that wrote none of them read the changes from 75ea21ce to c7c22e04. It ran nothing. The wait in the Dask test has since been given a limit, and the rest is as it found it.

| Test | Verdict | Was the old test wrong? | What changed |
|---|---|---|---|
| `late_disk_holds_leave_for_failed_batches`, `late_disk_holds_leave_for_moved_flows` | Stricter on their bug, slightly looser in their workload | Yes: a host with only an empty disk is silent, and the wait for the move gave up unnoticed after 5 s. So they passed without the fix | The host starts on an older journal. The move must come before the mount, within 60 s, and the flow must be read with the leaver stopped and the source deleted. The first allows `leave` 90 s and not 150, and gives the leaver a host timeout of 8 s, as the second did. That hides no hang that lasts until the release. Two cases are gone: a `leave` that is given to a silent host and must end once its disk comes, and `--listed`, which CI never ran. Neither script asserts that `leave` still waits at the mount, or that the disk is then read, so they could again miss their case unnoticed. To restore: keep the start on an empty disk as a case of its own, bring back `--listed`, and assert that `leave` has not returned before the mount |
| `test_readers_go_on_without_a_daemon_that_stays_away` | As strict | Yes: the worker could read all its partitions before the kill, and then had no need to fall back | That worker's reads after its first wait until its daemon is dead. The assertions and limits are the same. The kill can now fall within only its first read. Both shuffles are written before any read, so a held read blocks no map. There are two weak points, and neither gives a false pass. If Dask first gives all reducers to that worker, and it starts with two of its own, both threads are held, and only work stealing, which is on, lets the others reach the fault. And the new wait has no limit: if the test fails before the kill, the threads stay held, and a later test hangs in `gather`. The older wait for `go` has that flaw too. To mend: set both events in a `finally` |
| `plain_drain_lapses_while_its_disk_is_away` | Stricter | No | The drain must also outlast one more restart. `--wait` is a new case |
| `damage.rs`: `a_flipped_bit_in_a_header_does_not_pass_for_a_torn_write` | Stricter | No | The bits are flipped in a segment with a low number too. The wiped header's case is the same |
| Spark: `sound_jobs_are_stopped` | Stricter | No | Its two jobs must still be stopped, and so must two more. A fifth must be stopped by Tagflow or give the right rows. It is still expected to fail, and not in CI |
| `blocked_source_holds_later_batch_after_takeover`, `missed_call_fails_sound_file`, `late_disk_ends_drain`, `late_disk_leaves_with_only_copy` | As strict | No | Each has a new option, for a new script. Without it the steps, limits and assertions are the same. The drain's 120 s are only for `--unlisted`, and its 60 s were the default before |
| `rigs/second_disk.py`, `lone.rs`, `golden.rs`, Spark's `RddJobs.ownPartitioner` | As strict | No | In turn: steps moved to a function, the same, two new empty fields with the same expected bytes, and a new argument that is 0 for the old jobs |
| `known_issues.rs`, `lost_quorums.rs`, `walk/stories.rs`, Spark's `ordeals.py` and `row_jobs.py` | As strict | No | They only gain tests and jobs |

## A sixth review

A model that wrote none of them read the changes from c7c22e04 to 5cad676d. It ran nothing.

| Test | Verdict | Was the old test wrong? | What changed |
|---|---|---|---|
| `restored_disk_loses_compacted_flows`, and its two cases | As strict | Yes: it took a lone host to serve at once after one disk's restore, which gave second verdicts | The first read must answer `unavailable`, and then `restore accept` is run. The rest is the same |
| `copies.rs`: `one_original_disk_vouches_for_a_restored_one_unless_the_operator_marks_a_snapshot`, now two tests | As strict, with one assertion reversed | Yes: it required the unsafe rule | A restored disk beside an original must make the host a copy. The mark is tested on disks that were not restored |
| `test_readers_go_on_without_a_daemon_that_stays_away` | As strict | Only in that a failure could hang later tests | Held reads wait at most 120 s |
| `test_large_integers_keep_their_digits_beside_nulls`, Spark's `sound_jobs_are_stopped` | Stricter | No | They have more cases |

Another model read one later change, to `saved_stays_readable` of `checks.copies`. The old rule was wrong beside 0.5.0, of which it [required a fix of this release](bugs/older-steward-hides-batch-of-refused-reroute.md).
The new one is looser under `--roll-to` alone. The record does not say which release a steward ran, so an upgraded one is excused there too. The run without 0.5.0 and `stand_in_denies_saved_batch` still require that read.
