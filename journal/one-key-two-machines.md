# One key on two machines

## The problem

The registers allow a voter to forget at every start, but they assume that its boots follow one another. Peers refused a second machine only while the first answered.
`two_machines_with_one_key_both_vote.py` pauses host 2 of three, and starts its key elsewhere. That machine catches up, and cancels a coflow with host 1. The first wakes, still sure, and completes it with host 0.

## Options

| Option | Why not |
|---|---|
| No vote until the root has recorded the address | A cluster whose hosts all have new addresses never reaches its root. Nor does a record fence anyone: the old machine and a steward that are cut off never see it |
| Peers that have met the second machine refuse the first | A steward on a third host may have met neither, and counts both its vote and theirs |
| Votes carry a digest of the addresses that their voters know | Of six voters, the old machine and two that never heard can still catch up a fourth that was restored. Four of the five others would have to know first |
| Votes expire unless the root renews them | A verdict would rest on clocks, and coflows on the root |
| **A generation names addresses, and only a move changes them** | Chosen. It is the removal of one voter and the joining of another, which is already modelled |

## The argument

`Voters::addresses` is an epoch. A machine is *named* if its chain reaches that epoch, has its own address, and shows no later change of that. So at most one address is ever named for a voter in a generation.
The epoch is that of the voters' last change of address, and not the mover's own. Otherwise each voter that was an epoch behind would be a substitute for a moment.

A substitute counts only in a vote of all keepers. Every other voter then has that vote, so it is as if the named machine had voted and forgotten, and it counts against the keepers that may lose state.
The first draft let a substitute fill up a quorum of promises, as an unsure voter does. That is wrong. Three sure voters and the substitute promise, one of the three is restored, and the named machine and the last two catch it up under the older term.

If a quorum of a group are substitutes, their old machines are a quorum too. A machine that has the host's original disk shows that the old one has stopped. One with an empty or copied disk shows nothing, and is *bare*.
No host can tell a quorum that was destroyed from one that is paused, so a quorum of bare substitutes waits for `tagflow restore accept`.
A first version found a disk bare only at an address that the chain had yet to record. Among 16 hosts the root recorded four second machines of one group, and one of them then started empty again.
It passed for the original disk, and a coflow was both cancelled and complete. So any substitute that starts empty or on a copy is bare.

A first epoch has its addresses from each founder's own host list, and its tip leaves them out. So a second machine with a `founder` file took itself for the named one, and never asked to be recorded.
An empty disk now takes the first epoch whole from a confirmed voter that has it elsewhere, and takes later epochs as a snapshot.

## The cost

A new address costs a move of each of the host's groups. Meanwhile the host counts as down: among six voters with two dead, it used to catch up, and now waits. That wait is needed, since the two may be cut off together with its old machine.

## One address

A second machine with a copy of the disk, at the first one's address, sends just what the first would after a restart. To fence it, every restart would need the root and a move of all of the host's groups.
An empty disk could be told apart, but then each wiped host would count as down until its groups had moved, and 0.4.0 promises that it catches up from three of six.

So for one address the fence is at the peers. Each run of a daemon has a number, and a peer that finds a run alive after another has taken its place gives it no session, and tells it to stop.
Every quorum has a voter that the second machine caught up from. What is left is a steward that has not met the second machine, and that reaches the first at that address before any such voter does.
It also takes a second fault, since larger quorums share two voters, and votes among three [name their mates' boots](bugs/resumed-machine-votes-for-new-steward.md).

## An empty disk as another machine: built, and not released

3361440a closes that case for an empty disk, and 8cbcdd85 takes it out again.

**The rule.** An empty disk draws a random name, and the chain records each voter's. Any other disk is a substitute, and its record moves the host's groups as a new address does.
A founder's first disk is empty too. To record those would give every new cluster a second epoch, and so end its [youth](founding.md). Instead the root's first voters store the first name that they hear from each founder.

**What it keeps.** Three of six, two of four, and one of three or of two can still lose their disks at once. Calls were answered within 3 s, and the groups moved with no operator.

**What it costs.** Both costs are needed by any rule that closes the case, and 0.4.0 promises otherwise. Six tests of the control plane had to change.

| Case | It now waits for | Why it must |
|---|---|---|
| One empty disk beside two dead voters of six, or one of four. Or two beside one dead of six | A dead host's return, or `tagflow hosts destroyed` | Let the new machine and voters 1 to 3 choose a verdict. Voter 3 is then restored, and meets the old machine and voters 4 and 5. Those four see only a restart beside two dead hosts, and must go on |
| A quorum of empty disks | `tagflow restore accept` on each | Their old machines are a quorum too, and no host can tell destroyed from paused |

A disk that waits is not restocked either. So someone who wipes three of four hosts in turn beside a dead one, and ignores the wait, loses verdicts that survive today. A second machine with a copied disk stays possible.

**What went wrong on the way.** Hosts that first ran in an upgrade passed for second machines. A root that had to move without a destroyed voter waited for a newcomer, whose disk only that root could record.
Witnesses that had been wiped themselves vouched for the next empty disk. And with the question in datagrams of its own, 60 founders on a starved network took their first call after 3.1 s, where 2 are allowed.

**Why it is out.** Its checks were not done when the release closed. Of the control plane's tests 583 passed, and `a_founder_may_die_at_any_point_of_the_first_exchange` failed. The commit has a guess at that, which was never compiled.
300 soak seeds passed, and 16 fault scripts on an earlier draft. The unit, simulator and service tests never ran, the golden files lack the new messages, and its new tests were not run without the rule.
