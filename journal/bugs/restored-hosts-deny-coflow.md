# Restored hosts deny complete coflows

**Found by** the tester of the operator's tools; it was a known limit.

**How it shows.** Six hosts are backed up, six are added, and coflows complete. The added hosts are then down, and the six are restored with their disks and host lists of that time. All 30 coflows answer `not_found`.

**What was fixed.** If the restored hosts have the present list, they have a gap. That held up only the finding that an ID is unused, so a coflow from before the backup could get a second verdict. A gap now
[holds up every term](unstored-host-list-admits-id-twice.md): `lineage::hosts_restored_to_before_two_changes_give_no_second_verdict`.

**Why the rest has no fix.** Take two histories. In one, the power fails at the moment of the backup, and the six start again. The other is the script's. The six have the same files in both, and hear the same: nothing, from hosts
that their list does not name. In the first they must admit new coflows and deny unknown IDs, or no cluster would outlast a power cut. So they do in the second.

| Tried on paper | Why not |
|---|---|
| A mark of a clean stop, or a boot counter | It is in the backup |
| An ID names the list that it was issued under | The script's IDs are clients' own. For issued ones it would turn `not_found` into `unavailable`, but a coflow from before the backup would still get a second verdict |
| Wait if the disk is much older than the clock | A long power cut looks the same, and clocks go back with snapshots |
| The added hosts tell them | They are down. Once one is up, the restored list shuts it out, as it would a removed machine |

The same holds if no keeper remembers at all: every disk is then what a power cut at the time of the backups leaves, and the coflow goes back to that time. An operator who restores hosts must give them the present host list.

**Test.** `tests/faults/wrong/restored_hosts_deny_coflow.py`, which is expected to fail.
