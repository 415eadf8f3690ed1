# A new cluster whose founders do not all start

## The problem

No voter starts out sure, since `init`'s files may have been put back on a wiped machine. So a new cluster was like one after a power cut, and took no call until every founder had been up. 0.4.0 took issued IDs
with a quorum. Four test harnesses were made to wait, and `new_cluster_waits_for_every_founder.py` showed the loss.

0.4.0 could do it because an ID that was issued during a keeper's boot has had no earlier vote. With groups that is not enough: the keeper may have forgotten a *seal*, and an ID that it then admits is unused in the successor.

## Options

| Option | Why not |
|---|---|
| `host.founder` makes a host sure | One reinstalled voter of three gives two verdicts |
| Most of a group's other voters record a founder's first start | Two such sets must share a voter that has not forgotten. With the allowed losses that takes five of six, and all of four or of three |
| A first generation seals only with all of its voters | One dead host would block the first move for ever |
| **Show that no seal can exist yet** | Chosen. No count changes |

## The argument

A group moves only when the chain wants other voters, so none but the root is sealed in the first epoch. A boot is *young* if the chain had no second epoch when it began. A young keeper has forgotten no seal, so
0.4.0's rule holds for it in generation 0. Its chain is also current, which is all that confirmation means.

The root's first chosen write has no sure voter, so every first voter accepted it. A term's first write in the first epoch has no entry, so no entry is proposed before that. These show a young boot, if it asked for them:

1. **A quorum of the first voters is unsealed, and has accepted nothing.** Fewer than a quorum forget, so no write was chosen, and no entry proposed.
2. **One voter of every quorum has seen the first in its own boot, and has accepted no entry.** Those can have forgotten none. This covers a founder that dies during the first write, when the others have accepted it and it cannot be chosen.
3. **The root answers in the first epoch.**

A voter that is young only by 2 or 3 does not vouch. It may have accepted an entry, forgotten it, and asked before the others got it, while a term still counts its vote.

Two precautions go beyond the allowed faults. A host gives the remaining voters half a second to show a later epoch. And a voter whose host list has grown past its founders gives no testimony.
If a whole quorum of the root's first voters is reinstalled with the first files, and hears no other host, they take issued IDs as a new cluster would. That is the second cost of [groups.md](groups.md).

The first version let youth confirm a disk for good, and for every ID. `reracked_empty_hosts_admit_id_twice.py` then had 14 of 60 IDs admitted again: eight wiped hosts of nine founded from a list with other racks, whose groups
lacked the one host that remembered. So youth is now *provisional*. It is not stored, and until the root has answered, a keeper promises only on IDs that were issued in its boot or that it has a value for.
That script is safe only because the ninth host votes in the root. If all of the root's voters are wiped and get another list, they are a new cluster.

## What must wait

Take six voters, of which 0 and 1 have never started. Suppose that 2 to 5 could admit a client's own ID, or choose an entry, or seal a group. Now 2, 3 and 4 are reinstalled, 0 and 1 start, and 5 is down. The five that run have just
the disks and files of a new cluster, so they can do the same again: a second verdict, a second chain, or an ID that the successor calls unused. Four voters with one absent, and three with one, have the same pair of histories.

So those three things wait for every voter once, or for `tagflow hosts destroyed`. Clients' own IDs waited in 0.4.0 too. Five of six could be let through, since two such sets share four voters. That would be a rule for one size of group, and is not built.

## A host that is killed just after the start

The first exchange takes two syncs and a recall, where 0.4.0's took one round trip. A script that kills a host as soon as the last one listens would often get in between. So a new founder opens its API only when it
has become sure, or some founder has missed two repeats, or 2 s have passed.

## A mark that is installed again

The mark was first called `host.founder`, so that the released command, which installs `host.*`, would go on working. A test then reinstalled the one founder of a grown cluster by that command.
It founded a second cluster, which denied a complete coflow and gave its ID another verdict. That start has the very files and disk of a first one, so no daemon can tell them apart, and an expiry would only shorten the window.
The mark is now `founder`, which the manual moves once. An operator who forgets it gets a cluster that waits.

That left a file that must not be kept, and a test kept it. Two founders of three took 20 new IDs while the third was paused, and nine of those were later `not_found`.

| Option | |
|---|---|
| Only a command on the host founds a cluster | `tagflow init`, a copy of its output and `tagflow daemon` must go on making one. A tool that reinstalls a machine would also repeat the command |
| Wait for the neighbours' beats | They are 30 s apart, and stop at the eviction |
| Stop at a stranger's handshake | Anyone could stop a new cluster, and hosts that were added to the list before its first start would |
| **A copy expires, and until then the cluster calls** | Chosen |

The file has the time of `init`. The one that `init` wrote is known by its time of change, which no copy can have. The daemon empties that very file, so it needs no listening.
At first it never expired either. But a block image keeps times of change, so one from before the first start founded the cluster again at any age. Such a start is just like a late first one, which must therefore wait too.
So every file is good for an hour. A daemon that has run for an hour knows that all copies have expired, so it calls only before then, and the chain needs no date.
Three hosts that are not among the root's first voters call those twice a second, which is at most 36 small datagrams a second in the whole cluster.

What is left is a quorum of the first voters that are reinstalled within that hour, while no caller reaches them for the first 1.2 s. Their files, their disks, their clocks and all that they receive are then those of a first start,
and a first start must found the cluster. A block image of `init --in-place` from before the first start founds it again within that hour too, and does not listen first.

## Founding is used once

The daemon used to empty the file only when the chain got a second epoch, since to found again before that gives the same chain. But it does not give the same votes. Two founders of three that were wiped within the hour, and did not hear the third,
passed for new and gave a second verdict. The chart had the same hole, by a deadline of an hour after `helm install`.

| Option | |
|---|---|
| Empty the file before the first sync | A crash in between leaves a new host with neither a chain nor the right to make one |
| Each founding starts a new era, in which older IDs are refused | It broke four tests of ordinary founding and clocks, and left the second verdict |
| **Empty it when the first sync is reported** | Chosen. No vote leaves before a sync. What is left is a disk that is wiped between that sync and the emptying, which starts at once |

The chart founds only on `may-found`, which it then deletes. That replaces its deadline, and `init --unless-at`, which inferred from closed ports that no cluster ran, and needed ICMP to pass.

The hour, the listening for calls and the time of change were to go too. They stay, because emptying the file does nothing for its copies, and a tool that installs a machine again brings one. Without them
`kept_founder_files_found_again.py` and `image_of_init_founds_again_with_no_cut.py` have nothing to pass by. A kept copy that no call reaches is an assumption of the guarantees.

**Cost in availability.** A lone host that is wiped in its first hour now waits, as it did later. So does a cluster whose disks are all wiped. An install by Helm takes one more command. 23 lines of the product were added, and 74 deleted.
