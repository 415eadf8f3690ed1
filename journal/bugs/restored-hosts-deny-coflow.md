# Restored hosts deny complete coflows

**Found by** tests of the operator's tools; it was a known limit.

**How it shows.** Six hosts are backed up, six are added, and coflows complete. The added hosts are then down, and the six are restored with their disks and host lists of that time. All 30 coflows answer `not_found`.

**What was fixed.** If the restored hosts have the present list, they have a gap. That held up only the finding that an ID is unused, so a coflow from before the backup could get a second verdict. A gap now
[holds up every term](unstored-host-list-admits-id-twice.md): `lineage::hosts_restored_to_before_two_changes_give_no_second_verdict`.

**What a later reading found.** The argument below needs *every* live host of the old list to be restored, and the bug did not. With four or five of the six restored and the others up, 1 to 35 of 120 complete coflows answered `not_found` on real daemons.
The intact hosts answered the recall with lists that the restored ones had no place for, and that counted like any answer. But a peer sends what the asker keeps under the peer's lists. So the restored hosts became sure, and were a quorum by themselves. Three rules end that.

- An answer from a peer that shares no present list with the asker does not count towards its recall. The peer is asked again, as a dead one is.
- If such a peer has forgotten nothing, and no other vouches, the asker's list is *contradicted*, and it acts as if it had a gap. That covers the IDs whose keepers under the old list were all restored.
- A reload then stores the gap, as a start with another list does. Without this rule the test got `not_found` while the present list was rolled out.

Lists have no order, so neither side knows which is the later. A gap for any strange list would let one host with an old file stop a cluster after each power cut. Such a host has restarted too, so it is not whole, and in a restart in turn the others vouch.

**Cost.** A live host with an old list counts as dead for the recalls of others. If it stays up while all others restart together, older coflows and clients' own IDs wait until it has their list or is removed, and for up to four host timeouts more.

**Why the rest has no fix.** Take two histories. In one, the power fails at the moment of the backup, and the six start again. The other is the script's. The six have the same files in both, and hear the same: nothing, from hosts
that their list does not name. In the first they must admit new coflows and deny unknown IDs, or no cluster would outlast a power cut. So they do in the second.

| Tried on paper | Why not |
|---|---|
| A mark of a clean stop, or a boot counter | It is in the backup |
| An ID names the list that it was issued under | The script's IDs are clients' own. For issued ones it would turn `not_found` into `unavailable`, but a coflow from before the backup would still get a second verdict |
| Wait if the disk is much older than the clock | A long power cut looks the same, and clocks go back with snapshots |
| The added hosts tell them | They are down. Once one is up, the restored list has no key for it. To heed it anyway would let any removed machine, or anyone who can send a datagram, stop the cluster |
| Vote on nothing until every listed host has answered | That would close the moments before an intact host is heard. But one that is down looks the same for ever, so one dead host would stop all calls after a power cut |

The same holds if no keeper remembers at all: every disk is then what a power cut at the time of the backups leaves, and the coflow goes back to that time. An operator who restores hosts must give them the present host list.

**Later.** The proof needs the same bits, and a restore of files does not give them. Such hosts [now wait](../journals-with-ancestors.md#noticing-a-copy). It still holds for block snapshots.

**Tests.** `tests/faults/wrong/restored_hosts_deny_coflow.py`. In `lineage::`, `hosts_restored_with_an_old_list_deny_no_coflow_while_one_of_that_list_knows_better` fails without the three rules, and the two tests after it bound their cost.
