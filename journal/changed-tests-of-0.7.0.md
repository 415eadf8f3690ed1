# A review of the tests that changed since 0.6.0

When a test fails, the system is fixed. A test that is itself wrong is replaced with one as strict. This is a model's review, by one that wrote none of the changes.

It covers 495d06da to 4937d9b3, and three branches that were then unmerged: 339fa8a8 (files), 08437b62 (clocks and IDs) and the soak of ea332a74.
**Every ruling comes from reading.** Another model then tried the replacements, and [a table](#what-is-applied) says what came of each. A star marks what was not on its author's list.

## Rulings

"Ordered" means a cost of the new promises: bound sources, one stop for the upgrade, and the rules for lost state.

| What changed | Ruling |
|---|---|
| `checks/`: `is_mixed` and its excuses are gone. The `reused` story, `final`, two forgeries | Stricter |
| `checks/`: `upgrade_explains` | Ordered, but too wide (2) |
| Soak: later bytes are always wrong | Stricter |
| Soak: `AwaitsDisk`, `Withheld`, a restored host's second deletion | Ordered. Each is tied to its recorded fault |
| Soak: the wait beside a stopped leaver, and `bad_manifest` for a release | Ordered, but too wide (3, 4) |
| `random_loss_does_not_shut_a_racks_link` | Weaker (1) |
| Leases: a lapse one lease later beside a dead receiver, a first read after a roll call, seven minutes of faults | Ordered. `long_cuts.rs` bounds the deletion from both sides |
| Leases: the cut that now follows the read | Weaker (5) |
| Store: the low-numbered segment | Weaker (6) |
| Store: the wiped lead, the current journal, renames | As strict, or stricter |
| Store: `has_lost_journal` | One case lost (7) |
| Thirteen scripts on missed calls, merged into three | As strict. Each case wants one exact end |
| Rollbacks and mixed hosts, deleted or made one stop | Ordered, but for the stale witness (8) and the swaps (13) |
| `allow_unbound`, `ok_unbound`, issued IDs, one `restore accept`, `let_found` | Ordered. The assertions stay |
| `rigs/absence.py`, and the failed writeback on XFS | Weaker (9, 10) |
| `writers.rs`, replaced by `binding.rs` | Ordered, but for two tests (11) |
| `behind.rs` sleeps after its verdicts | Ordered, but the old case can stay (12) |
| `upgrade_after_disk_change_bars_open_coflows` runs a command | Ordered |
| Older sources with no sum fail. A stale list waits. `conflict` for `expired` | Ordered |
| Five expected failures moved to `assumptions.rs` | They stay, as A1 to A3 |
| Scripts fail if a daemon has panicked * | Stricter |

## Weaker changes, and their replacements

1. **`tools/sim/src/stages/racks.rs`.** Seeds changed after a failure, and the slowest four of 29 now have no limit. A stall in one run of ten was caught 41% of the time, and is now caught 16%.
   Keep `times[4] < 2_500.0` and `times[14] < 3_000.0`. Replace `times[24]` by `times[27] < 7_000.0 && times[28] < 10_000.0`, which catches 80%. If that fails, it is a known issue.
2. **`checks/rules.py` and `checks/copies/history.py`.** The excuse is dated by the coflow's first call. So it covers a batch that the *new* release took, in an older open coflow.
   For `born`, pass the start of the earliest call that named a flow in question with no `crc32c`. In copies, that is the first call for that flow's batch. Add a forgery to `checks/doctor.py`: this failure, on a coflow whose only batch came after the stop.
3. **`tools/sim/src/chaos/leavers.rs`.** Any unanswered submit, add or reroute gets a host timeout more if its job names a stopped leaver at all: even as a receiver, and even with `allows_unbound`. No such call may wait.
   Set `is_unanswered` only if `!allows_unbound(call.job)`, and count it only for a leaver that is the job's sender, or a stand-in sender of its reroute.
4. **`tools/sim/src/chaos/calls.rs`, `swept`.** Under wild clocks any `bad_manifest` passes, even for an admitted coflow. Add `&& self.jobs[call.job].ticket.is_none() && error.message.contains("over a day ahead")`, as the like excuse in `streams/judge.rs` * has.
5. **`leases.rs`, `a_read_that_begins_while_the_roll_call_waits_for_a_dead_host_keeps_the_lease`.** The read now renews a lease of 30 s before a cut of 25 s, so the lease never runs out in the cut.
   Run both orders. With the cut first, start the read, heal, and require: either it was not served, or the bytes stay. With the read first, cut for 35 s too.
6. **`crates/store/tests/store/damage.rs`.** The low-segment test damages nothing now, and the bug that remains has no test. A6 as drafted names 0.3.0, while low numbers last until 0.5.0.
   Put back `nor_does_it_in_a_segment_with_a_low_number` unchanged, as expected to fail, with a row or an assumption that covers it. In the new test, zero 512 bytes at the rewritten segment's first frame after `lose_journal`, and require the two other flows.
7. **`crates/store/tests/store/removal.rs`.** `a_removed_disk_is_not_missed_for_one_that_was_away_until_it_is_added` lost its start with disk 0 dead.
   Add that start before the last line, require `found.missing_disk.is_some()`, and then recover the disk. Beside each `!has_lost_journal()` after a removal, also require `awaited_journal().is_none()`.
8. **The three stale-witness scripts** are deleted with no successor. Released versions can still leave that state, and going-back.md says that its hosts wait for `restore accept`.
   Put back `reboot_revives_stale_witness.py`, with 0.6.0 for the first upgrade and one stop for the second. The hosts must settle, or name `restore accept` and settle after it. The saved flow must read `ok`.
9. **`tests/faults/rigs/absence.py`, `persist`** *. It repeats any 503 and any broken connection for 120 s. Its scripts used to demand 200 at once.
   Repeat only while `answer.get("unbound")`. Allow the rest by an argument, for rounds that restart the keepers or the called host.
10. **`bytes/paused_sender_sends_older_bytes_on_xfs.py`.** The writeback failed straight after the old answer, and now fails 3.5 s into the call. A8 excuses only the first second. Run each case with `time.sleep(1.5)` too.
11. **`writers.rs`** *. Two tests have no successor, though their promises stand. Port them to `binding.rs`:
    - `a_deposed_steward_that_awaits_a_sender_does_not_deny_the_coflow`: its status must not be `not_found`.
    - `the_wait_for_a_sender_starts_when_the_keepers_have_chosen_its_work`: after 3 and 12 s with no quorum, the call succeeds and the open file is sent.
12. **`behind.rs`, `no_mix_of_old_disks_cuts_and_declarations_gives_a_second_verdict`.** A sleep was added after seed 12 failed. Run `for settles in [true, false]`, and allow `conflict` only without the sleep.
13. **`bytes/upgrade_hides_*`** now pass whether or not their swap happens, since any older source with no sum fails.
    In `upgrade_hides_swapped_directory.py`, add a run that declares the first file's `crc32c`. It must fail, give no bytes, and not blame the older release.
    In `an_older_releases_source_is_sent_only_against_a_sum`, add a rewrite during the stop, and require `source_changed` where the source is bound.

Three scripts are as strict as before, but laxer than the new promise. `append_hides_overwrite_of_open_file`, `repeated_batch_is_dated_anew` and `paused_sender_sends_half_written_source` accept bytes that were written after the 200. They should accept only the old bytes or `source_changed`.

## What is applied

| Replacement | Applied | What came of it |
|---|---|---|
| 1. Random loss | Yes | Passes |
| 2. The upgrade's excuse | Yes | `checks.local`, `checks.upgrade` and `checks.copies` from 0.6.0 pass. The new forgery is caught, and the old rule misses it. It was run alone, since two records of 20 s were too short for the whole doctor. A coflow's failure is still dated by the first of all its batches with no sum |
| 3. The wait beside a leaver | Yes | Passes |
| 4. `swept` | Yes | Passes |
| 5. A read and a cut | Yes | Both orders pass, and the cut of 35 s |
| 6. The low segment | Yes | **Both cases are expected to fail.** The old one is back under a fuller name. After the rewrite, a wiped header and a lost journal cost all three flows, since the rewrite puts them in one frame. The review had supposed a frame for each |
| 7. The dead disk | Yes | Passes |
| 8. The stale witness | Yes | Passes: the hosts settle, and the flow reads |
| 9. `persist` | Yes | It makes no script fail. Only the round that restarts the keepers repeats other errors |
| 10. The writeback at 1.5 s | Yes | **It found wrong bytes,** for a late source whose sender is paused, in all six tries whose ends were read. That case is `brief_pause_sends_older_bytes_of_late_source`, [since mended](lost-pages-by-inference.md#two-times-that-were-inferred). The eleven other cases pass |
| 11. Two tests of `writers.rs` | Yes | The deposed steward passes. Its rival manifest now comes at 1 s, since at 2 s the admission is chosen and `conflict` is right. At 2 s a status takes its place. **The wait for a sender is expected to fail:** after 12 s with no quorum the first answer is `unbound`. A second test shows that a repeat succeeds |
| 12. No sleep after the verdicts | Yes | Passes |
| 13. The swaps | Yes | Both pass. The declared sum is in `upgrade_hides_swap_from_declared_sum`, whose control completes |
| The three laxer scripts | Yes | They pass with only the old bytes or `source_changed` |

The scripts and `checks` ran on 5ff70d7f. Nobody else has checked these replacements.

## Not yet reviewed

These scripts saved a coflow under a client's own ID after their lone host had lost a disk or accepted a restore. That now gets `conflict`, so those saves use issued IDs. Every assertion stays.

- `wrong/copy_of_one_disk_hides_originals`, for its case `busy_copy_of_one_disk_hides_originals`: the saves on the copies.
- `wrong/moved_copy_hides_its_original`, and its case `copy_moved_beside_its_original_is_hidden`: the save on the copy.
- `wrong/one_of_two_moved_disks_ends_wait`: the save on one of the two moved disks.

Spark's checks had [races](bugs/spark-checks-race-with-placement.md). Every assertion and limit stays.

| Check | Change |
|---|---|
| `labels` | Its gated job is `held`, not `gated`, and it waits for a saved flow before it looks |
| `pack_is_damaged` | It damages only packs of over 200 kB. It used to throw on one under 100 kB |
| `executor_is_lost` | It ends once the successor has run a task |
| `map_output_is_lost`, `packed_output_is_lost` | A file that Spark deletes during the search is passed over |
| `disks_hang` | `spark.locality.wait` is 0, so that the host with the disk gets a reducer |
| `host_crashes_while_readers_wait` | It crashes the host once the driver says that readers wait, not once the stage has a coflow |
| `read_stalls_in_mid_flow` | Its relay is split, to share its plumbing |
| `flow_changes_between_resumes`, outside CI | It wipes the reader's disk, and not every worker's. Three of four are a lost quorum, which now rightly gives `unavailable` before any flow is sent again. A reviewer had that case put back, as `flow_changes_as_all_disks_go` |
| `one_daemon_dies`, outside CI | It runs with `keep=never`. It failed when the dead host's maps were all kept, so that only its own executor fell back. A reviewer had it put back at the default too, where either reason will do. There it passed one run of two: on crowded cores an executor fell back after a call took 4 s |
| Every job | The driver waits 600 s for Spark's event queue, as for the job, where Spark's default is 10 s |

## The proof in hosts-that-return.md

**Fewer than a quorum: it holds.** The destroyed and the unsealed are the voters less a quorum, or the destroyed alone. Its test plays 2, 3, 4, 6 and 9 hosts, and not "every such count among 2 to 9".

**A quorum: it holds for what it says, and that is less than is needed.** No refusal or wait can stop the declared side, or let the survivors tell a cut from a loss. But a row leaves the table only if no refusal would prevent the *wrong answer*.
The proof weighs only a refusal of everything. The survivors already answer `conflict` for older IDs with no settled verdict. By reading, the second verdict in its test comes from one new ID, which the survivors issue and the old side also admits.

A narrower refusal would seem to stop that, at no cost within the table. IDs that are issued after the acceptance carry its mark, a cluster refuses a mark that it does not know, and the survivors refuse all other new IDs for good. Its price is clients' own IDs, after such a recovery.

So the page must do one of two things. It can show a wrong answer that outlasts this refusal, with a test: a release or a lapse on one side, while the other still serves or renews, is the likely one. Or it can call A3 a choice here, and give that price. [It now does the second](hosts-that-return.md).

## Failures of the whole suite on the merged code

These came after the review above.

| Test | Cause | What changed |
|---|---|---|
| A tenant's share of a rack's link | With pieces from its own hosts, one of its five seeds took 2,524 ms against a limit of 2,500, through [a fault in the rack's limit](shallow-racks.md#one-round-was-taken-for-proof) | The fault is mended. The seeds and limits stay |
| `id_of_fast_clocks_is_admitted_again` | Its set-up released IDs from a year ahead, which a right clock now refuses | It checks that refusal, and releases them under a fast clock. Its assertion stays |
| `missed_call_fails_sound_file` | Once, two synced files on XFS were refused after a kill, as they are when their disk serves a read. The machine pages out cold memory unasked, which is the likely reader, but that was not shown. Six further runs passed | It and two like it lock those files in memory. Their assertions stay |
| `late_disk_leaves_stray_that_blocks_drain` | A known issue. It failed 2 of 12 runs side by side, and so it did with 0.6.0 | Nothing |
| `checks.local`, after a power cut | It demanded a new coflow with one of six keepers down, which the guarantees do not promise, and which 0.6.0 fails too | At such sizes the call may answer `unavailable`, and must complete within 5 s of that keeper's return |

## Not checked

- `tools/sim/src/world`, the unit tests inside `src`, and the clients' tests beyond `test_hold.py`.
- Whether new and merged scripts fail on 0.6.0, and the new searches' own judges (`lost_state`, `roster.rs`).
- The deleted scripts that went back or mixed releases were judged by their successors and their authors' notes. Of those merged, three were read in full.
- Whether a call that is `Unbound` again and again escapes the soak's limit on waits. Each repeat starts its clock anew.
- The soak plants two bugs against later bytes. None was found for "the last sum wins", or for an answer before the write is chosen.
- `a_lost_quorum_leaves_no_call_waiting_and_nothing_behind` is new and expected to fail. It stops at its first failing seed, so the others go unwatched.

## A review of the changed tests, two arguments and the first table

A model that wrote none of the changes reviewed those since afc680dd, by reading only. It built and ran nothing.
It read the changes to existing fault scripts, checkers and integration tests. Unit tests inside source files were found by their removed assertions, so a changed workload there could have been missed. The cipher's rewritten tests and the golden bytes were not checked. Of the fixes it read the tests and the accounts, and little of the code.

### Changed tests

Two of the soak's checks are weakened. Two tests lost a case to a documented change of behaviour, and should have it back with the new answer.

| Change | Finding | What could now pass, and the smallest replacement |
|---|---|---|
| `chaos/calls.rs:407`: `data_lost` beside a sound copy is excused | **Weakened** | The excuse needs only the daemon's own words, any earlier loss of that holder's disk, and a rewrite of any file of the job. It never checks that the proofs are gone. So a holder that was wiped, has fetched its whole lot again and can prove it may deny a flow. Require that the error names that holder, that its disk came back old with this copy, that this flow's source has changed or is missing, and that the holder lacks a sound copy of another flow of its lot |
| `chaos/lost_quorums.rs:320`: a withheld release may show another ticket | **Weakened** | Any ticket that is dated before the loss passes, even another coflow's or a zeroed one. The bound adds the largest lead that any clock has had, so one made just after the loss can pass too. Record the tickets drafted for each ID before the loss, and require one of those |
| `lost_records.rs:78`, `a_verdict_is_settled_within_a_second...`: sleeps 10 ms before the loss | A documented change, but the failing test's timing was changed | Nothing now has this loss come at once after the client's `complete`, where the read used to succeed. Keep that case, and require `conflict` that names `tagflow rescue`, with the bytes still stored |
| `lost_records.rs:115`, `an_id_that_was_dated_past_the_recovery...`: sleeps 25 h | A documented change, less one case | It no longer asks for the old IDs after all clocks step 25 h past the loss. Keep that step and its `conflict`. The power cut is stricter |
| `lost_records.rs:209`, `the_ids_that_a_host_issues...` | Stricter than the two it replaces | Its new case with no pause takes any error for the first ID. It should take only `conflict` |
| `checks/doctor.py:214` forges its own refusal (not listed) | As strict for the rule | The doctor no longer fails a record that has no real `no_space`, so a workload that stopped causing one would go unseen there |
| `stages/order.rs`: the last pin goes from 564 to 580 ms | Justified | The test provides for a new pin, and its width is the same. The ceiling rises from 587 to 603 ms. The author's eight seeds give 562 to 595, and 566 to 591 before |
| `queue/mod.rs:503`: the third small write waits, not the second (not listed) | Justified | A device now takes two at once |
| `segment/way.rs:203`: 100,000 rounds for 10,000 (not listed) | As strict | The test moved, its tolerance is the same, and the documented share went from a quarter to an eighth |
| `damage.rs`: the wiped header in a rewritten segment | As strict | The old test wanted flows whose bytes it had wiped. The new one names exactly which are served |
| `a_stand_in_that_heard_no_verdict...`: the old receiver refuses too | Justified by `copies.md` | It is a loss of availability, as below |
| `chaos/operator.rs`: a spare is destroyed only within the table. `chaos/faults.rs`: a restart of a running host crashes it first | Justified | Both mend the harness. No seed now destroys a spare beyond the table |
| `law.rs`: 249 and 297 kB | Justified | A datagram's overhead changed |
| `leavers.rs`, `streams/judge.rs`, `BadManifest` in `calls.rs`, `bury`, `revival.rs`, the sleeping steward, `a_lost_quorum_breaks_no_promise`, A3's tests, `make_older`, the store's `crashes.rs` and `reuse.rs`, and the removed marks | As strict, or stricter | |
| A loan's salt in `holders.rs`, and changes of signatures and rigs | As strict | |

Both excuses were then narrowed, but for the clause on another flow of the lot, and the three cases of `lost_records.rs` were restored. Nobody has checked those changes again.

### Clocks that are slow at the loss

The argument holds for the worst case: if no survivor has anything from the time before the clocks went back, the two runs are the same, and no finite wait separates them.
But "the survivors have the same disks" is a condition, and the text does not say what it takes. Every survivor must have been down, or be restored, from two days before the admission. No running host may have seen its clock step back.

The marked test is not that case. Its survivor runs with a right clock until just before the admission, and then starts with one that is 30 h earlier. `LossDate::after` takes only the present clock and an earlier loss's date.
To date a loss no earlier than the latest time that a survivor has stored would refuse there, for a finite time, and for longer after a clock that was fast. That option is not weighed. So "only refusing for good would do" is shown for the whole issue's removal, and not for the case that its test shows. Either build that, or give the test a survivor that is as old as the slow clocks.

### A busy XFS or Btrfs

The argument holds for a daemon that starts afterwards with no privilege and no witness. One pair of twins is enough, and waiting adds nothing.
The test compares a chosen list of observations on one kernel, with `ENOSPC` as the failure. It compares two orders of times and four flags of extents, and not Btrfs's generations or the kernel's log, which need privileges. So it is evidence, and no proof that nothing differs.
It also does not show that no design would do better: systemd's descriptor store would serve the packaged unit's restarts, and was not tried. The journal says so, and the issue rightly stays listed.

### The rows that left the first table

| Row | How it left |
|---|---|
| A late source on XFS after a brief pause | Fixed. Its script is unmarked, with the same steps |
| A stand-in deletes the only copy (2:38) | Fixed, with `a_record_that_goes_back_and_forth_deletes_no_last_copy` |
| Wiped headers | Fixed. One test is unmarked, and the other is replaced as above |
| A declared quorum that runs on | Fixed for issued IDs, which is what the row said, and tested on three sizes. Clients' own IDs stay under A3, with a marked test |
| Clocks that all go back over a restart | Fixed, by a refusal whose cost is added to a row of false failures. The test is unmarked and stricter |
| No host serves a forgotten copy | **A way round, and no fix.** The read is still refused, now also at the old receiver. `tagflow rescue` copies the bytes out, unconfirmed, and is tested. The refusal is in `copies.md`, and in no table |
| No host serves a forgotten host's flows | **The same way round.** The host is still refused |
| A partly changed source | Mostly fixed, with a test of each named cause. What is left, three disks lost before the sender has asked again, moved to the journal with a sound argument |
| Leases and unequal `evict_after_ms` | Fixed, with a new case in `long_cuts.rs` |
| Slow clocks at a lost quorum | Fixed where they are put right, with a test. The rest stays in the table |
| A paused mover | Fixed, with `a_mover_that_was_paused_makes_no_wiped_voter_pass_for_a_newcomer` |

One new row may be in the wrong table. A receiver that gives its coflow's failure for a flow that it has (`known-issues.md:57`, seed 5002000809) is listed among false failures. It is not traced, has no test, and is a denial of the kind that the soak counts as a wrong answer.

## With spares and hints

A second reader, a model, judged by reading each test that changed after 2d06bebc. It found eight looser, and these were tightened again:

| Test | What had gone, and what it has now |
|---|---|
| `a_slow_disk_is_a_wait_though_no_link_is_busy` | Exactly 11 of 21 seeds had met its median, and one stopped: a wait counts from the client's answer, which came 40 ms before the sync ended. A filter of seeds was undone. Its late source now comes after 30 s and not 3, and 17 of 21 meet the old check |
| `random_loss_does_not_shut_a_racks_link` | A mean had replaced the fifth of 29 times. It is now the 25th of 145, at the same limit |
| Four tests that counted datagrams, and `held_coflows_cost_probes_…` | They count hints again, or bound the rest as before. Malformed hints have a test |
| `a_small_fleet_…` | Only a lost host's flows may have another sender or receiver |
| The soak's kept sources; the upload tests | A waiver needs spares again; they call what the daemon calls |
| `restarted_hosts_probe_dead_ones_for_ever` | It subtracts the fleet's pulse at rest, now measured once the start is over. That still excuses the few beats that used to count |

Nobody but their author has read these repairs, the walk's `Unavailable` at a filled host and its late disk's room, or the wait in `power_cut_changes_unsynced_source`.

## Against random failures

[The causes](random-failures.md) are on their own page.

| Test | Change |
|---|---|
| `kill_in_unanswered_call_fails_sound_file`, `missed_call_fails_sound_file` | They lock their unsynced files in memory too. The assertions stay |
| `early_start_disowns_own_disk` | It syncs its own file system, and not the machine |
| `a_seeded_workload_keeps_its_means_at_25_gbps` | Seeds 1 to 64 in place of 1 to 8, with the same limits and pins |
| `random_loss_does_not_shut_a_racks_link` | The same seeds, on several threads |
| `a_bad_sector_is_blamed_on_the_flow_that_lies_on_it` | It saves its flows one by one. The assertions stay |
| Replays with `--chaos` | They fail no sync on a disk that has no journal yet. `seeded_faults_fail_a_sync_unless_that_would_stop_a_first_start` checks both sides |
| `upgrade_keeps_retired_copy_of_failed_coflow` | Before the upgrade it also waits for the removed host's groups to move |
| `cancelled_drain_returns_with_late_disk`, `full_btrfs_keeps_released_holes`, `spare_fails_stage_with_rewritten_source` | They try more often or wait longer for their bugs, and a pass now fails the run |

## With the canvass

| Test | Change |
|---|---|
| `exchange_room_trials_fail_other_jobs` | The other job came only after an admitted trial, and willing hosts now get none, so it never came. It now also comes after the batch. The assertion stays |
| `exchange_fails_for_room_after_brief_pause`, `exchange_at_quota_picks_full_stand_in` | No longer expected to fail. They begin once every host has told its room |
| `test_a_reader_that_the_daemon_cannot_see_holds_by_a_connection` | It counted all threads, so one of an earlier test that ended could fail it. It now names the one new thread, and waits for that to end |
| `a_coflows_last_sync_holds_up_reads_and_worse_writes` | Ranked writes [no longer wait](order-at-a-disk.md#writes-that-wait-for-no-sync) for a sync. It is now `an_awaited_sync_holds_up_reads_and_upkeep_and_no_ranked_write`, and makes the calls themselves. `bulk_waits_only_its_share_of_the_time_however_many_writers_wait` is only renamed |

## The chart on kubelets

| Test | Change |
|---|---|
| `packaging/helm/check` | It ran the pods' commands by hand beside an API server. It now runs four kubelets, and adds a tenant's load, deleted pods, an upgrade and a leave. It no longer moves the founder to another address, which `tests/faults/chart` does |

## Ten thousand hosts

| Test | Change |
|---|---|
| `ten_thousand_hosts_follow_joins_and_leaves_beside_dead_ones` | It gave a made-up second epoch to empty disks, which is a wiped root, and that now waits for an operator. The founders now choose the chain, and then all 10,000 boot at once, only the founders with disks. No assertion or limit changed. [More](the-chain.md#a-cold-start-of-ten-thousand) |

## With the third round of lost quorums

A second reader rejected [the argument for an assumption on clocks](lost-quorums.md#clocks-that-are-slow-at-the-loss), and found five excuses too wide. The repairs follow this table.

| Test | Change |
|---|---|
| `clocks_that_stay_slow_after_a_loss_admit_no_id_twice` | It passes, wants `conflict` and not any error, and has two more cases. The case that is left is a known issue's test |
| `a_log_that_may_have_lost_sums_lets_only_bound_sources_be_sent` | It wanted unread flows sent under a record that has gone back, which cannot be told from sending handed-over ones again. It is now `…_has_no_unread_source_sent`, and wants none sent. `a_flow_that_was_read_is_fetched_again_…` shows the sending that remains |
| The soak's checkers | [Six more excuses, and one for a hung write](soak-with-lost-quorums.md#a-third-round) |
| The soak's faults | Where an absentee may be excused, a third keeper of six does not go back while a fourth is down. That broke A1 |
| The golden files | Two messages have the keeper's time, and a disk has its record |

| Repair | Change |
|---|---|
| `keepers_whose_clocks_stay_as_far_back_as_their_disks_admit_no_id_twice` | It moves from `assumptions.rs` to `known_issues.rs`, with the same steps, and its row is back |
| `a_flow_whose_write_outlasts_the_failure_is_kept_and_served_after_a_restart`, and the excuse for a hung write | Both stay. The refusal that they allow is a known issue again, whose row names them |
| `was_drafted_before` | Any ticket from before the loss passed. It must now have been that ID's before the loss, at a member or on a keeper's disk |
| The excuse for a second fetch | It covered every discarded flow of a coflow that lost a quorum. A keeper that is left must now have a settled verdict, the flow's receiver must have been told to move its flows, and another host must have had that flow. It does not check that the record lacks the move |
| `may_be_forgotten` | It counted unreleased IDs too, and now counts distinct released ones. It still begins at 1/64, which [is the real threshold](soak-with-lost-quorums.md#narrower-excuses). The manual says so, and the known issue is back |
| `would_break_a1` | It counted wiped, copied and destroyed keepers. It now counts those with old records and no mark, of which a damaged journal that reads as an older one is a case. So more faults are injected |
| `lasting_refusals` | One stream's refusal excused all streams. It now excuses only its own |

Nobody but their author has read these repairs.

## The four-step walk and a quiet script

| Test | Change |
|---|---|
| The walk's `awaits_owner` | A complete coflow's reads may wait for its owner while its stand-in is dead. That named only host 5, and in two walks of four steps the steward had chosen its other spare. It now names the hosts that still have moved flows |
| `spared_stream_overflows_its_receiver` | It wants some batches to stay. Of those with no size, a full host keeps only what it has saved, and on crowded cores that was nothing in 53 runs of 96. The readers' larger room had made it likelier. That case now waits for its first batch, and each waits until no host takes the emptied one for full. With 40 to 50 copies at once, 6 runs of 180 still failed. In the one that was looked at, all the declared batches had moved |
| `large_sources_cause_overloaded` | A call now waits for its sums, so 585 of its 600 gave `unavailable` with `unbound`, and none `overloaded`. Such a coflow counts as admitted only if its status can then be read, and shows no failure |
