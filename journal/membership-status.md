# The new membership: what is built, and what is left

[groups.md](groups.md), [the-chain.md](the-chain.md), [founding.md](founding.md) and [inheritance.md](inheritance.md) have the decisions. This file has what is still open.

## Groups and moves

Read "Groups" in docs/verdicts.md first. The code is in crates/protocol/src/control: `register/`, `chain/`, `keeper/` and `mover/`, each of which uses only those before it.
[groups.md](groups.md#a-simulated-fleet) has the figures for 10,000 hosts.

### Left, in order
1. The soak has had only about 2,700 seeds with groups. It draws no missing disk, no number that is lent again, no upgrade and no absent founder.
2. The long searches of `register/model` have not been run as a suite since the port. Those with four voters across a move, and with two movers and a wipe, did not end in 700 s.
   The model has one move, and no destroyed hosts, digests, nominees or inheritance. The founders' rules have only an abstract model.
3. A restart takes over each unreleased coflow that the host keeps, at about three datagrams each. With 1,500 of them it misses the target of 5,000.
4. Each host that joins fetches the whole chain, so a cold start is linear in messages but not in bytes. It takes over 1% of the seeds' links.
5. The roll call remains, for a coflow's own hosts and for clusters of up to 24.
6. Nothing is copied ahead of a seal, so a group with a 64 MiB manifest pauses while a new voter fetches it. A move also sends all of the group's tombstones. Large copies across a move have no test.
7. Retired voters keep last records and tombstones until they age out, and a move restarts their retention time on new voters. Marks are per host, not per group.
8. A valueless register that four voters are unsure of holds up its group's move beside a dead voter, until it expires. The group serves meanwhile.
9. After an eviction, a group without a quorum keeps probing its dead. Errors at a host that is no voter name only the voters that it suspects.

## The chain and the daemon

Read docs/membership.md (the manual), journal/the-chain.md (decisions, numbers) and the invariants at the top of
crates/protocol/src/control/{membership,chain}/mod.rs.

### Where things are
| What | Where |
|---|---|
| State, `Chain::check`; what may be proposed; wanted voters | control/chain/{state,rules,wanted,nominees}.rs |
| Root voter and steward; pull, snapshots, neighbours, eviction | context/root.rs, membership/steward.rs; membership/{role,pull,replica,neighbours,proposals}.rs |
| Keys and addresses; token handshake | daemon/src/seal/{directory,gate,peers}.rs |
| First join, founding; following the chain, searching by seeds | daemon/src/engine/{identity,belonging}.rs, config/{join,founder}.rs |
| API; `hosts`, `token`, `leave`, `drain`; `cluster join/leave` | http/membership.rs; tagflow/src/operator; lab/src/cluster/churn.rs, fabric's spare ports |
| Tests | membership/tests, seal/tests.rs, service/joining.rs, tests/faults/fleet (with pool.py) |

### What works (development builds on four shared cores, one run each)
- A quorum of founders takes issued IDs, and no harness waits for a new cluster. [founding.md](founding.md) proves what must still wait. `control/founding.rs` tests it, but no safeguard was removed to see those tests fail.
- A second machine with a host's key is refused while the first answers. A front that is behind holds a manifest that names a new host. A host that missed a change of keys can return. A reload refuses a number that is lent.
- An idle host sends 8 bytes a second for each dead one, where it sent 22. The limit is 10.
- `tagflow bench --only fleet-life --fleet-hosts 60 --fleet-seconds 60`, beside other tests: 99 joins and 99 leaves a minute, the longest join in 5.8 s, and none of 1,530 stages failed.
- Earlier: 10,000 control planes in one process, and 100 real daemons under churn ([the-chain.md](the-chain.md#measurements)).

### What is left, in order
1. `tagflow bench --only fleet-costs,fleet-life` has not run with 800 daemons. Its churn has only transient hosts.
2. A client that keeps a host's number until it is lent again names the new holder. That takes 65,535 joins, and 38,000 after the host left. [the-chain.md](the-chain.md#numbers) has the mend, which is a wider number in the API.
   After a wrap, a very old open coflow fails if the new holder refuses a share.
3. Two machines at one address are fenced only by the peers that have met both: [one-key-two-machines.md](one-key-two-machines.md#one-address). A refused machine still passes `/healthz`.
4. A founder that never runs holds up clients' own IDs and moves in its groups, and all such IDs and every change if it votes in the root. If all of the root's voters are wiped and found again from another list, they can admit an older ID again.
5. Beside a dead stable host, `drain --wait` and `leave` still wait for the full eviction if fewer than three other stable hosts would be left.
6. The root is not in the model checker with its chain. Nobody else has reviewed the gate's use of Noise, or `seal/contest.rs`.
7. A joined host cannot change its key. A restart with a shorter list removes nobody. A host that is forgotten after 16,384 absentees must wipe its disk. The store's `is_alone` goes by the list, and not the chain.
   An entry with an unknown change does not decode, so a later release must not write a new kind until all hosts run it. Joining through the lab's fabric bypasses its cuts.
   The numbers that the upgrade passes over, the new metrics and the warning of a copy have no test of their own.
8. A host with no seeds and no good token that knows no running host waits for an operator. An empty disk knows of no revocation, so it believes any seed that has its token.
9. A joined host that has lost its key joins under a new number before it refuses its disk.

## The upgrade

Design and argument: journal/inheritance.md. Steps: docs/upgrades.md. Code: keeper/inheritance.rs, membership/{upgrade,list}.rs.

### What works (debug build, 3 cores)
- `cargo test --test control inheritance`: 14 tests, also with TAGFLOW_SEEDS=24 (14:39). 1-30 hosts, racks, crashes with lost writes, dead/evicted/removed hosts that return, wiped and restored disks, stops within a list's change, wrong lists, dropped tombstones. Each of 9 removed safeguards fails a test. About 30 s on 3 cores.
- Real daemons, at 2fbe6212: checks.upgrade from b0b15fdf and checks.rolling --as-next-version (no promise broken, twice each); service `upgrade::` (formats 1, 2, 3); `pytest tests/faults -k upgrade` 10 of 11 (below). New: wrong/upgrade_beside_dead_hosts (12 hosts, 2 dead, 7 kills; takes a seed) and wrong/upgrade_within_a_change_of_the_list.

### What fails
- stopping/upgrade_fails_open_coflow_for_memory was not reliable on a debug build that shared three cores. No run had a wrong answer. Recalls and seals no longer send its log again, but claims still do.

### Left, in order
1. Tokens now pass over the 10,000 numbers above the highest listed one. A number that the old release removed is lent again only if it is higher still, or after all numbers have been used.
2. While a listed host is dead, the groups that it votes in cannot move, about 12/N of the old coflows wait, and no listed host is free to leave. `hosts destroyed` refuses a possible quorum of old keepers, which is four hosts in different racks.
   So 2% dead of 800 needs starts on empty disks, or removal under the old release. That guard knows only the last list.
   Moves beside a dead forebear have run only in the protocol's tests. No test fails if a partial copy drops the records of a forebear that has just returned.
3. Scale is unmeasured above 30 simulated and 12 real hosts. Claims and the first epoch's beats are N^2, and forebears hold up to twice the records and tombstones for one retention time (quota effect untested). `GET /v1/membership` surveys all forebears while the upgrade lasts.
4. Crashes are at sampled writes, not at every one (only the rewriting of records is crashed at every write). The protocol tests' old disks are format-4 records dealt out by ID with a format-3 list record. They never set Gap or under_repair, and do not use Boot.is_copy or a missing disk.
5. The simulator's soak has no upgrade, and nobody else has checked this work.
6. Mid-change stop + a coflow older than every tombstone can be disputed (waits; never wrong). A stale list on EVERY host plus one equally stale disk founds without the later hosts. Both are in the journal's limits.
7. Key::Hosts and Key::Gap are never erased (harmless). Old `init` + all-empty disks waits with only the "empty disk" message.
8. Not done: attacking moves, joins and evictions on real daemons, beyond the kills during the upgrade's 1,024 moves.

27da416e also re-pinned golden.txt and stored/golden.txt, which were stale on the branch; one line of that was mine (Lineage::Moving). I deleted or loosened no test.

## Changes to tests that nobody else has checked

- groups (membership branch), "Port the control tests to groups, and test moves" and later:
  - control/lineage.rs: 25 tests of previous lists, gaps, guides and the first-list mark went with those mechanisms. Their promises are in moves.rs (hosts_that_have_left..., dead_hosts_leave_all_at_once..., wiped_former_voters..., no_group_is_sealed..., an_empty_disk_that_hears_nobody...). The lone-host and copies tests moved to lone.rs; `copies_with_an_old_chain...` now requires `unavailable` (was: not denied). NOT replaced: an_empty_disk_asks_a_few_peers..., nor_does_it_call_on_hundreds... (pace; storms::a_cold_start covers some).
  - control/membership.rs: change_list proposes joins and leaves, and leavers keep running until await_handovers. a_handover_ends_though..., nor_does_it_if_released_records..., hosts_that_were_added_before_the_cluster_first_ran... went with the handover and `joins`. removing_too_many..._is_refused became any_number_of_hosts_may_leave_at_once. an_old_host_that_has_lost_its_disk... now kills the host at 10 points of the growth, and allows Conflict (right answer) beside Unavailable.
  - control/cuts.rs: a_flow_waits_for_a_host_list..., a_cut_is_noticed_once_both_ends_have_the_list went with await_list; the wrong-order test became a member that missed a join. racks.rs: racks are named by Update (the by-restart variant is the daemon's).
  - control/restored.rs, WEAKER by accepted cost 1: issued_ids_do_not_wait_after_a_power_cut ran (3,2),(4,3),(6,4),(40,38), now (3,3),(7,6),(12,10),(40,38); new_coflows_do_not_wait... ran 4,5,6 hosts, now 5,7,12. The wait itself is asserted in moves::only_a_declaration_excuses... Removing a dead host after a power cut is now `Destroyed` (also revival.rs).
  - TIMING CHANGED, please review: deposed::a_watch_goes_on... heals member 3 one second before 1 and 5 (it passed only if 3's repeat happened to be first; the report of 3 as silent was true). content::so_does_one_that_has_just_started... restarts hosts 0-2, not all six (cost 1). proof::bytes_whose_every_keeper_is_lost... boots the survivor before raising marks (empty disks found no cluster). proof::a_register_that_had_no_quorum... names racks before the kill (the root may be among the dead); a_host_that_missed_a_release... boots host 1 before growth.
  - limits::a_vanished_client...: "no deadline at all" became "no more datagrams than the beats"; the baseline of records is per host. votes::a_new_term_stores...: counts changes of that ID's records, not the whole disk (the root writes too).
  - register/model: keepers_can_be_replaced..., keepers_that_do_not_know_the_old_list..., four_that_move(_with_gaps), proposer's the_old_keepers_must_remember went with joint quorums; model/moves.rs replaces them. roster.rs's tests went, but for the golden placement (membership/list.rs).
  - soak: the operator is rewritten, so every seed with spares is another history; the pinned seeds (51,909, 146,552, 7,000,293) may no longer reach what they were kept for.
- chain (branch membership), "Port the daemon's tests to the chain": seal/tests.rs's three tests of notices and vigils, seal/vigil.rs's own, provision's `a_list_is_the_first...`, drain.rs's six gate tests and init.rs's `--replace` halves went with their mechanisms. New in their place: five seal tests (dismissal, newcomer, new address, two clusters, gate) and service/joining.rs. service/maintenance.rs: `a_host_drains_and_leaves` uses `tagflow leave`; the replacement test became two (new number; same key on an empty disk); the "offers itself to no application" test uses an added host. racks.rs: `a_rack_is_replaced_in_one_step` became add + remove, and then also kills another rack; `a_rack_that_gets_work_before_its_host_list_is_out_fails_none` went with `--replace-rack`. fleet.rs: the "another host list" remark is gone (no lists); its unit test checks a lagging epoch.
- chain, "Have a host that has left serve nothing, and port the scripts of replacements": wrong/{replaced_live_host_votes_twice,replaced_live_host_admits_id_twice,removal_ends_vigil,paused_host_revives_replaced_rack,paused_host_revives_hosts_replaced_in_turn} -> wrong/replaced_live_hosts_give_two_verdicts (the same five stories by join + remove, old and new IDs, and it must heal; it cannot be run on b0b15fdf). Deleted with former keys and mates: stopping/{replace_drops_former_key_in_silence,old_mates_hold_empty_disk,restarted_peers_forget_replacement,once_replaced_host_never_rejoins}; the last three also had one host down and one wiped take a new issued ID, which now WAITS (the accepted cost). unlisted_live_host_strands_coflows: a removed host now refuses every call at once, where the (expected to fail) script wanted it to answer. replace_drops_acls adds a host and switches keys. check_passes_on_host_that_cannot_start changes key_file for `joins`. removals_in_turn_erase_verdict finds the keepers by kept_coflows, reloads in parallel, and restarts ALL the dead at the end, since a removed host still votes. machines.py: call timeout 2.5 s. checks/maintenance.py: replace keeps the key; the shut-gate step went with previous lists (not run).
- chain, "Port the fleet's scripts": five of the outside fleet scripts are unchanged but for formatting; three_dead_hosts_block_replacement and waiting_replacement_stops_all_leases use join + remove, and host_numbers_run_out founds at 65529-65534 and joins by token (65535 is no longer a host number).
  - groups, later: moves::a_move_ends_whoever_stops_at_any_point (new today) went from 25 to 10 cases for CI's time, after passing with 25. stored/upgrades.rs maps 0.4.0's "novice" record to "gap". The soak's clients give up within 4 s on a host that has LEFT (it is cut off, and answers only at call_timeout); members are held to the old limit. The soak's operator no longer queues Destroyed behind other changes of that host (seed 426).
