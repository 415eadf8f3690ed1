# Tests that failed at random

The whole suite failed about one run in two, each time elsewhere. All runs here were on a crowded machine, with about three scripts to a core.

## Files that something else wrote out

`restart_fails_preallocated_file_on_busy_xfs` once found no dirty page whose writeback it could fail. `kill_in_unanswered_call_fails_sound_file` once got `source_missing` on XFS. Neither log was kept, and neither failure came again unaided.

Scripts have their own mounts, but `sync` with no argument writes out every file system of the machine, and `early_start_disowns_own_disk` called it. So does the kernel once a tenth of its memory is dirty. That explains the first. It came once more, in `brief_pause_sends_older_bytes_of_late_source`, just as idle files on two unrelated file systems were written out.
The second needs one more step. The script locked its synced files in memory, since the machine pages out cold ones, and not its unsynced ones. Once such a file is written out it can be paged out too. The restarted sender then reads it from the disk, and [must refuse](lost-pages-by-inference.md#why-the-refusal-stays) every written file there.

| With a thread that syncs and evicts at random, every 2 s on average | Before | With all files locked |
|---|---|---|
| `kill_in_unanswered_call_fails_sound_file` | 2 of 2 runs fail | 0 of 2 |
| `missed_call_fails_sound_file` | 2 of 2 | 0 of 2 |

That shows a cause that suffices, and not that it was the one. The step that had failed passed 96 times with no such thread, and the count of reads never moved. The script now prints the failure's message.

Wrong guesses: that `mkfs.btrfs` or a label in a script's `fstab` probes other scripts' loop devices (`strace` shows neither), and that the syncer's later hand-over matters (a source with no footing takes the same proof as one that was never opened).

## What dead hosts cost at rest

`restarted_hosts_probe_dead_ones_for_ever` allows 10 bytes a second for each host and dead host. It gave 7 or 8 on crowded cores, 8 or 9 when its daemons got theirs at once, and 13 twice at a load of 40 to a core.
The first guess was that all of the spread is hints about late hosts. That holds only for the 13. With prompt cores, a third of the cost was the ring's one question a second to each dead host, which needs a handshake. Most of the rest is the chain's beats, whose repeats and detours vary.

A host that has been passed over for 16 pulses is now asked at every fourth, and three runs with prompt cores gave 7. The price is up to 3 s more before two sides of a long partition, of a few hosts each, list each other again. A host that restarts, or was cut off alone, speaks up as soon as before.
The beats stay, since evictions rest on them. So does the test.

It failed CI once more, at about 9.6. By then the ring was shelved, and the half that was put down to it was the chain's beats to dead neighbours: each was sent about ten times and by four detours, and each of those cost a `Hello`.
A peer that has been given up on now gets such a message once directly, and once by a third host 1.5 s later. Anything else that is sent to it, or any datagram from it, restores the usual repeats. The first beat that a host misses has them too, so loss alone evicts nobody. Ten runs side by side on four cores each gave 5.

## A sleep in place of a step of the upgrade

`upgrade_keeps_retired_copy_of_failed_coflow` stopped every host 3 s after it had removed a dead one. In 7 of 12 runs hundreds of groups had yet to move, and one run failed because its coflow was in such a group. The procedure says to wait for those moves. With that wait, 20 of 20 passed.

## A failed sync in a first start

Both replays with `--chaos 1` failed in one round of four. That plan empties a disk, restarts its host twice, and then fails a sync. A slow start was still making its first journal, so the daemon named the file and stopped, as it should when its only disk fails. The packaged unit would start it again, and the replay does not.
A retry in the daemon was rejected, since no failed sync is ever tried again. The replay now fails no sync on a disk that has no journal yet.

## Flows in two segments

`a_bad_sector_is_blamed_on_the_flow_that_lies_on_it` appended three flows at once, and took the second to lie at byte 30,000. With two writers it lay elsewhere in 50 of 9,000 layouts. Saved one by one, all 9,000 were the same.

## Failures that only a starved machine showed

| Test | How often, with a quarter of a core or less | With more |
|---|---|---|
| `reads_anywhere_outlive_kills` | 1 of 3 runs: a read took 4.5 s, where 3 are allowed | 0.9 to 1.7 s in 8 runs |
| `churn_under_load` | 5 of 11: a new host served after up to 24 s, where 10 are allowed | 5.6 to 7.7 s in 4 runs on one core |
| `inbound_backlog_hides_first_wait` | 1 of 3: five of 640 waits got `unavailable` | Passed 3 runs |
| `restarted_sender_sends_half_written_source` | 1 of 4: `host_lost`, probably as two starts outlasted its host timeout of 5 s | |
| `many_senders_and_duplicates_…` | 2 of 2: 201 new hosts did not end a handover for 60 s. By hand, all ended after 110 s | |

## Scripts that show a race

Three of them now try until their bug shows, and must fail. A cancelled drain returned within three tries in 16 runs, and may take 60. A full Btrfs showed within three in 8 runs, and may take 100. The spare's script waits for the failure, and showed it in every run.
`flapping_steward_leaves_healthy_receivers` stays a matter of chance: it mostly shows within 50 flaps, but one run of eight outlasted 500.

## Fixed seeds

In racks, the means of `a_seeded_workload_keeps_its_means_at_25_gbps` differ by 3.7% from seed to seed, and average 1.66 times the ideal against a limit of 1.7. Any change to the packets draws them anew, so eight seeds were under two deviations from the limit. Sixty-four are five.
That test and `random_loss_does_not_shut_a_racks_link` now spread their seeds over the cores.

## A local cluster under `ulimit -n 1024`

The fabric bound a socket for each of the 1,024 hosts that might join. The default is now what the hard limit leaves, and a larger `--room` is refused by name.

## Chance failures before 0.8.0

| Test | Cause | Fix |
|---|---|---|
| `restarted_hosts_probe_dead_ones_for_ever` gave 11, in four runs of four | Companions greeted dead hosts in rounds whose pause only doubled. Without companions it gave 9.8, about half of which is the chain's beats among live hosts | Four quick rounds, and then one in five minutes. Ten runs gave 9.56 to 9.65, against a bound of 10 |
| `a_copy_on_a_disk_that_is_offline_is_to_be_fetched_again` | A failed read has its disk inspected and taken out of use on another thread, which raced with the test's second read | A store for each of the two errors |
| `absent_disk_gives_data_lost`, in about one run of twenty | A disk that seemed slow got no flow. Or a flow lay on both disks, and its answer was rightly cut short | The script checks the spread, and allows a cut only for flows that take two loads |
| `checks.copies` called a read's `draining` a broken promise, once | A client had rerouted a saved batch to a draining host, and read it there. The manual says that such a batch is `lost`, and is read with `anywhere` | The checker allows that answer only at that stand-in, for a plain read of a batch that was reported `lost`, during that host's move |

## A drain that ended before its batch

`drain_returns_after_taking_another_batch` slept 0.15 s after the host's count fell to 0, added a batch, and required that the command was still running.
The command ends 0.25 to 1.4 s after that count (twelve runs), so the set-up lost its race in one run of six on a busy machine. The product was right each time.
The command's calls now pass a relay, which holds its question about the votes until the batch is in. Ten runs of ten pass. In both forms the host refuses the batch, as 0.7.0 does.

## A replay that ended with 4,096 bytes

`a_replay_with_seeded_faults_keeps_every_promise` failed once, with "host 5 still holds 0 coflows and 4096 bytes". The same command then failed in 4 of 282 runs, and in 1 of 112 on 785fc937.
All four disks that were kept had a `.kept-from-` file. That plan flips bits in host 5's files. If they hit its journal and a segment's table, the start keeps what it cannot account for, as the store's fourth invariant demands. So the product was right, and the check asked for more than is promised.

The replay now does what the manual tells an operator: it removes those files and restarts the host. It does so only on a disk that it has corrupted, and every host must still end with no byte.
All of 126 runs since have passed, and nine of them had such a file.

## An open coflow that was 5 ms old

`upgrade_beside_dead_hosts` failed in three of about 200 busy runs: a coflow that it had noted as open gave `source_missing`. The first guess was that its flow had not been saved, but waiting for a read of it did not help.
The third failure had the whole message. The coflow was made 5 ms before the script killed 0.4.0, and the upgrade failed it as it does any unfinished source of that release.
The script now allows that one message, for an open coflow of the last quarter second, and for no more coflows than it has clients.
A second model read the change. It had that failure required to stay, and the manual say that saved flows do not finish a source.
