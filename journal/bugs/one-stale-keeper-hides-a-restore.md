# One stale keeper let a restored coflow complete with wrong bytes

**Found by** the tester of the membership fixes.

**How it showed.** One keeper of three was stopped while batch 1 was added, and the other two were restored. Another file went in as batch 1, and the coflow completed with the first one's bytes. One restart after `restore accept` did the same.
The same tester showed the opposite too: the `restore accept` that `hosts destroyed` can need barred open coflows that had lost nothing.

**Cause.** The [first fix](restored-coflow-takes-forgotten-batch.md) asked whether any keeper had its value from its own vote, but that keeper may have missed the next one. Its mark was only in memory, and came from the operator's command instead of the disk.
Empty disks, moves and forgotten verdicts had the same hole.

**Fix.** A keeper whose disk was empty, a copy or behind stores that in each group until it has caught up. Stewards and movers count such keepers, with the destroyed. If they are a quorum, an undecided coflow takes no change and gets no verdict.
The store stays a copy until those records are written, and `restore accept` no longer wipes out a `restore mark`.

A first draft dropped the mark when the cluster looked new. Two wiped hosts of three look just so, and a restart then gave a second verdict. The second gave every founder the mark, and the soak showed refusals after a power cut in a new cluster.
Now an empty disk has it unless it has a good `founder` file, and then gets it if a peer shows that it has voted before. The soak also showed that the mark's end must be synced.

**Cost.** Beyond the table of what may fail, undecided coflows must be submitted again, even if the keeper that is left had missed nothing. The soak now counts a copied directory as lost state, and its excuse for this refusal is gone.

At first only a new term counted, which left [a deposed steward](deposed-steward-outlives-wiped-quorum.md).

**Tests.** `one_unmarked_keeper_lets_forgotten_batch_through.py`, `accept_for_destroyed_host_bars_open_coflows.py`, `control/lost_quorums.rs`.
