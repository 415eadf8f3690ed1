# A power cut that kills one stable host

**Kept: a group of six moves without one voter that has not answered a recall for the time of an eviction. That voter counts as having lost its state, so only two others may then have gone back unnoticed, where it was three.**

## The problem

After a power cut no keeper is sure, so a group needs all six. With one of 50 stable hosts dead, 28 of 300 older reads waited, and so did every join if it voted in the root. Its eviction freed nothing. Only `hosts destroyed` did.

## The model

The model of moves gained a power cut, and voters that a mover does not count. Those keep their state and go on voting, since silence proves nothing.

| Six voters, of which a mover excuses one | Search | Safe |
|---|---|---|
| Two others come back from the cut with old disks | All 209,614 states | Yes |
| **Three do** | Found after 19,116 | **No** |
| Two movers excuse different voters, while two others forget at any time, among expiry, blanks and stray pieces | Random walks, 100 in the quick tests | None broke |

**The counter-example.** A, B, C and F accept an admission, which D and E miss. The power is cut. A, B and C are put back from snapshots, with no sign and no `restore mark`, and F stays down.
The five that answer have no record, so the next generation calls the ID unused. Before, they waited for F. No rule can tell this from a plain power cut, so the assumption A1 now counts the absentee.

## Options

| Option | Outcome |
|---|---|
| Excuse a voter once the chain has evicted it | The root cannot record that while the dead host is one of its voters, which is the worst case |
| Treat it as destroyed | The root would shrink to four voters, and three known losses beside it would fail coflows for good, though it may return |
| Excuse it in every term | Each register needs its own write, and the excuse would never end |
| **One move of the group without it, to the same voters or to those that the chain wants** | Chosen. The five are then sure, the excuse ends, and the eviction follows as usual |

It is refused for two absentees, for groups of three or four, during an upgrade, and beside any voter that knows of a loss, has a new address or runs on a copy. Those still wait for an operator.
It is also missed if a voter dies after it has answered every recall, and before the registers have caught up.
