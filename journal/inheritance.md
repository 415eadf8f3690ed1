# From keepers by ID to groups

## The problem

Under formats 1 to 3, each coflow's register lay with the six hosts that scored highest for its ID under the host list. Now an ID
hashes to one of 1,024 groups, whose voters have nothing to do with those six. Among 30 hosts the two sets share no host for a
quarter of all IDs. A voter that finds nothing would call an admitted ID unused, and the coflow could get a second verdict.

The upgrade stops every daemon, which helps: no vote under the lists is still to come, so the old disks need no seal. It also hurts: every
host has restarted, so none is sure that it remembers its votes.

## The design

`keeper/inheritance.rs` and `membership/upgrade.rs` have the code. The hosts of the list are the *forebears*.

1. Each host makes the first epoch from its host list. Every group starts at generation 1, so its ballots outrank the lists', which have 0.
2. A host is bound to that epoch once most of its hosts have the same, or the root confirms it.
3. In each boot, a voter of a group at generation 1 *claims* the group's records from every forebear, and merges them as it would a mate's.
4. It promises on an ID only once that ID's old keepers have all answered. If their disks do not show that the list had settled, it waits for every forebear.
5. It seals once every forebear has answered, or [is dead](#moving-beside-a-dead-forebear). The group then moves to generation 2, normally with the same voters.
6. A forebear drops a group's registers when it hears of a generation that no longer inherits. The chain forgets the forebears when all groups have moved.

**No chosen value is lost.** A value that was chosen under the lists is on a quorum of its keepers, of which fewer than a quorum have lost their state. So
a voter that has heard all of them has it, or a later one. Every promise and every seal of generation 1 comes from such a voter, or is on an ID that
was issued since, or that has a value of generation 1, which built on such promises. From there on the groups' own argument holds.

**A crash repeats work and nothing else.** No record says how far a voter has got. A forebear drops nothing until a successor has been chosen, and
that needs a copy on a quorum of its disks. The records themselves are rewritten in format 4 before the old ones are deleted.

**A release is not undone.** An old keeper may have dropped a tombstone while another, which missed the release, still has the value. Each answer says
before which date its host may have dropped one, and which older registers it still holds. The value is blank just if one of *its own* keepers may have
dropped it, as after a power cut under the lists. The voter's own mark must not count: it never had the ID, so every old live coflow would look released.

## Why a dead host makes its coflows wait

A quorum of four may be the dead keeper and three that have come back with older disks, which the lists allowed. The other two never saw the value. Five
answers of "nothing here" then look the same as an unused ID. 0.4.0 waited after a power cut for the same reason. The groups that have the dead host as a voter wait too,
so of N hosts' coflows about 12/N wait, where 6/N did.

## Moving beside a dead forebear

At first every move waited for every forebear, since any of them may be the one that remembers an ID which no other has heard of. `tagflow hosts destroyed` excuses three at most, so with 2% of 800 hosts dead
no voter could ever join or leave.

Now each generation says whether it *inherits*. A voter also seals when only silent hosts that were evicted or removed have yet to answer. Its answer is then *partial*, and so is any copy made from it. If any answer or
holder's copy is partial, the successor inherits: its voters claim everything again, by steps 3 and 4, and forebears drop nothing. So no generation needs to know which forebears an earlier one heard, and
suspicion decides only when a group moves. When the last forebear answers, each group moves once more.

A group that has the dead host as a voter still waits for it, as after any power cut. With 2% dead that is one group in nine.

An upgrade may now last for weeks. A forebear that never heard of a later release would then offer the coflow again after its tombstones are gone. So voters pass each such release on to the old keepers.

## What the review of the first version found

The first version was written with the groups and had never run. Its outline held. These parts did not:

| Fault | Mend |
|---|---|
| A host trusted its own list at once. One with a stale list, as after a week's outage, founded a cluster of its own for good. Half of the hosts could do so together | Step 2. Until then a restart takes the list again |
| A host whose disk had another list than its file refused to start, after the store had raised the disk's format. So a cluster that was stopped within a change could neither go on nor go back | It starts, and says that registers may be under other lists. If the file lacks a host of its disk's list, it founds nothing and waits for a peer's chain |
| A keeper that missed a release could pass on a bare promise before the other keepers' marks came. The voters' slots were then not blank, and an expired ID was admitted again | A slot with no value takes the marks again before each promise |
| Blanks were judged by the keepers under the new list. After growth those are new hosts, so a stale value undid a release. After a change of racks they never had the register, so live coflows were disputed | Each forebear is judged by the lists that its disk ran with |
| One disk's word that the list had settled was enough, though it might be a backup | It takes a quorum |
| `tagflow hosts destroyed` checked only the groups' quorums, though any four hosts in different racks were some ID's quorum | It refuses those too |
| An empty disk with a founder's file began a new cluster of the same hosts, and the root waited for it for ever | It takes the upgraded epoch when a peer shows that |
| Only a voter of the group named the forebear that a call waited for, and nothing named the one that moves waited for | Any host does, and so does `tagflow hosts` |

## How it is tested

`tests/control/inheritance.rs` deals a cluster's records out by ID, each to a bare quorum, and gives the other keepers stale copies or none. It upgrades 1 to 30 hosts, with
and without racks, with disks that hang after a random write and then crash, and with dead, wiped and restored hosts. `TAGFLOW_SEEDS` runs more seeds.
Crashes are at sampled writes, since a host makes thousands. `stored/upgrades.rs` crashes the rewriting of records at every one.

I took out nine safeguards, one at a time: the wait for old keepers, the wait under other lists, the three rules for blanks, that eviction excuses nobody, the majority, the check of the list, and
the empty founder's mend. A test failed for eight. The test of a dead host missed the eviction, as no chosen value was with that host alone. The test of the one keeper that remembers now has it evicted, and catches that.

`upgrade_beside_dead_hosts.py` upgrades twelve daemons of 0.4.0 with two dead, and kills hosts seven times. In three runs of a debug build on three cores, 70% to 75% of
the old coflows waited for the dead hosts, and none was wrong. The 1,024 moves ended 2 to 3 s after the last kill.
`upgrade_within_a_change_of_the_list.py` stops a cluster of 0.4.0 as it grows from three hosts to nine, and starts one host with the old list.

## Options that lost

- **Have the root confirm the first epoch**, as for a new cluster. The root needs all six voters after every host has restarted. With 2% of hosts
  dead, one upgrade in nine would take no call at all until an operator acted.
- **Wait for every forebear on every old ID.** It needs no word on which lists counted, but one dead host then stops every old coflow, in a cluster of any size.
- **Let only the mover inherit.** Calls would wait for their group's move, and a new voter's own mark makes it look as if it had dropped an old live coflow.

## Limits

- Every voter asks every forebear, and sends it its groups, so the upgrade costs N² exchanges. A restart before it ends repeats that host's share.
- A forebear keeps the last records and tombstones that it had, beside those of its new groups, until they expire. So it may hold twice as many for one retention time.
- A coflow that is older than every tombstone is disputed if one of its keepers lacks it and has dropped tombstones, as after a power cut under 0.4.0. A stop
  within seconds of a change of the list can cause that, which is why the steps begin with `handovers_left` at 0.
- The first epoch does not know which numbers the old release had removed. If the highest host was, the first machine to join got its number, and an old coflow
  that still named it reached the new machine. So tokens now pass over the next 10,000 numbers. A removed number further above the list's highest is not protected.
- If every host is given a list that is stale, and one disk is as stale, the cluster is founded without the hosts that were added since. No disk can tell that from a removal.
