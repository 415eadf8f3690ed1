# The testers of 0.6.0

Each tester was a model that had the code, the promises and the known bugs, and none of the developers' views. By our mistake, the checkouts from 326b828a on lacked `crates/store/src/journal/`. A find is shown on real daemons, repeats, and passes with its trigger left out.

| Date | Part | Code | Finds | Caused by our fixes |
|---|---|---|---|---|
| 2027-01-09 | The core, with a record checked against the promises | 0.5.0 | 7 | |
| | Clients and connectors | 0.5.0 | 11 | |
| | The operator's tools | 0.5.0 | 8 | |
| | The gate for deletions, and leases | 36f8fe7f | 6 | 2 |
| | Denials, sources and overload. It only read the fixes of disks and of the command | 681e08ad | 6 | 4, and part of a fifth |
| | The connectors' fixes, and those of membership: two testers that were cut off | | They ran no test | |
| | Membership, tokens and guards | 4b53ac58 | 4 | 3 |
| | The connectors' fixes | fa416506 | 5 | 4, and a hole in a new guard |
| | The core, with a record checked against about 80 of the promises. Ordering, scale, times, memory, security and the clients were not checked | c60e8ba7 | 7 | 3 |
| | The store, the transport and reads | c60e8ba7 | 8 | 2 |
| | The operator's tools | c60e8ba7 | 6 | 2, and 3 holes in fixes |
| | Handovers, recorded holds, and read errors at a start | f672fb6f | 3 | 2 |
| | Restores, clones, joins, guards and the chart | 065d9229 | 8 | All are in new code, or holes in it |
| | Batches, borrowed flows and sources | 2617c0f3 | 7 | 4, and 2 holes in fixes |
| | Spark's guard on rows, and the `Exchange`. It only read the fixes to Dask and gevent | eab8243c | 7 | 4, and 3 holes in fixes |
| | The core, with a record checked against the promises on verdicts, copies, batches and drains. Ordering, scale, times, security and the clients were not checked | 326b828a | 4 | A hole in one |
| | The operator's tools and the store | 326b828a | 4 | None |
| | Clients and connectors | 326b828a | 10 | 4, and 5 holes in the guard on rows |
| | `ready`, kept sources, founding and memory. It only read the dating of files | f81575f2 | 5 | All are holes in fixes |
| | The connectors' fixes, frames' headers and missed calls | ceb5b7e5 | 9 | At least 4. The rest are holes in fixes |
| | Copies after rollbacks and restores, and given-up disks | 3aee7fa2 | 8 | 4, and 4 holes in fixes. One fix was undone |
| | Late disks, leases beside silent holders, and `ready` | f697ba1c | 4 | 2 |
| | The core, with a record checked against the promises | 59b18909 | 4 | 2 |
| | The operator's tools | 59b18909 | 9 | At least 4 |
| | Clients and connectors | 59b18909 | 6 | 2, and 4 holes in fixes |
| | Damaged headers, `ready`, roots, waivers and accepted restores | 48162874 | 2 | 1, and a hole in a fix |
| | Keepers that miss a disk | b1929237 | 5 | 4, and a hole in a fix |
| | Leaves, removed disks, binds and the daemon's restart of itself | 612ef06e | 4 | All are holes in fixes |
| | Spark's rule for changed rows, the `Exchange` and Dask | 6fedc341 | 4 | 3, and a hole in the guard |
| | The core again, with a record of 3,938 coflows checked against the promises on bytes, verdicts, reads, leases, batches and copies. Ordering, scale, times, security, upgrades and the clients were not checked | 036ea718 | 4 | None |
| | The wait beside one restored disk, Dask's integers and Spark's adaptive plans. Two of its runs on Spark 4.3.0 stalled, and it did not find why | Just before 5cad676d | 3 | 1, and a hole in a fix |

Full runs of CI found nine more faults of the fixes, and the soak four. The walk at four steps broke a promise in 24 of 145,292 sequences. Some of those were [its own faults](bugs/walk-destroyed-last-copies.md). Once they and the others were mended, it passed all of 172,065.
At f03a96c7 it passed all of 173,048. Seeds 0 to 2,999 of the soak then found [one more hang](bugs/copy-and-newcomer-wait-for-each-other.md).

The tester of 036ea718 also ran scaled `shelf` and Facebook stages twice on real daemons, through 13 leaves, 12 drains, 3 destroyed hosts and 29 kills and power cuts.
All 674 stages completed, and all 618 MB were read back right. The first run repeated 19 attempts. Of those, 17 had failed with `source_changed`, probably for a busy root: none did once that was a mount point.

All 181 scripts with which the round's bugs were first shown ran again, unchanged, just before 5cad676d. Of those, 169 passed, five of them on a second run that had the Python client installed.

| The other 12 | Why |
|---|---|
| `writeback_fails_before_call_sends_zeros`, `backup_of_reused_segment_has_old_bytes`, `upgrade_fails_running_coflows`, `host_that_missed_growth_is_blamed` | They are known issues |
| `restored_hosts_ignore_transient_peer`, `four_lost_voters_block_reads_for_good` | The product now needs the operator's acceptance there, which they do not give |
| `dask_holds_abandoned_shuffle_for_ever` | It counts the file `tripwire` as a hold |
| `failed_coflows_holder_leaves_on_old_word`, `retired_transient_disk_admits_stable_host`, and three of the chart | They stop with an error before their check. Our ports of them are in CI |
