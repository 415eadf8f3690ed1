# Copies, moves and remote reads

These are real daemons on one quiet machine with 32 virtual AMD EPYC cores, built with thin link-time optimisation. Six hosts talk over loopback. Every byte that was read was checked, and none was wrong.
Each figure is given for both of two runs.

## Speed

Links are 10 Gbps, and flows have half to one and a half times the size shown. Hosts store in memory. In the rows marked "disk", the holder has a disk that writes 1.7 GB/s and reads 2.3 or more.

| Measure | Target | Flows of 16 MB | Flows of 64 kB |
|---|---|---|---|
| Time of two copies, over that of one with the same bytes on each link | 1.25 | 0.73, 1.09 | 1.04, 1.07 |
| The same, disk | 1.25 | 0.80, 1.13 | 1.09, 1.09 |
| Remote read, as a share of the link | 80% | 92%, 97% | 96%, 96% |
| The same, disk | 80% | **62%, 56%** | 94%, 92% |
| Repair | 80% | 104%, 101% | 106%, 104% |
| The same, disk | 80% | 99%, 100% | 105%, 104% |
| Move | 80% | 98%, 98% | 95%, 94% |
| The same, disk | 80% | 92%, 82% | 93%, 94% |

Each moves about 1.5 GB. A repair is timed from when its first bytes are seen, which is a little late.

**Remote reads of large flows from a disk miss the target.** The disk read 2.9 and 2.5 GB for those 1.5, so much that is read ahead is read again.

## Leaving under load

A host with 20 GB in 40 uneven coflows left in **18.5 and 12.7 s**, against a notice of 30 s. Half of the coflows have two copies, and a quarter have flows of 64 kB.
Stages among the other hosts were due to take half of each link. They would ideally take 0.25 s, averaged 0.47 and 0.55 s, and took 2.9 s at most.

## Reads across kills

Four readers keep reading coflows that have two copies and no sources. Each round destroys a host or a rack, half of them during a move, and a third again during the repair.
In 140 rounds, all 17,491 reads were right, and the longest took **1.14 s**, against a target of 3 s. Links were 1 Gbps, and the host timeout 8 s. The default of 60 s, which takes about twice as long to notice a death, was not measured.

## The cost to one copy

This compares the commit that added copies, d6203bb4, with its parent. The target is under 2%. Bulk transfers meet it, and the other rows vary too much to tell.

| Measure | Before | After |
|---|---|---|
| Bulk rate, Gbps | 48.5, 48.6 | 48.7, 48.6 |
| CPU seconds per GB | 2.16, 2.31 | 2.12, 2.25 |
| Flows of 64 KiB a second | 46,400, 37,500 | 38,600, 36,300 |
| Median stage of 1 MiB, ms | 3.78, 4.72 | 4.08, 4.70 |

## Repeating it

```sh
export TAGFLOW=$PWD/target/release/tagflow TMPDIR=/dev/shm PYTHONPATH=tests/faults
python3 tests/faults/measure_copies.py 10 1500 101 0       # seeds 101 and 102; OWN_DISK=/var/tmp for the disk
python3 tests/faults/measure_copies.py 10 0 101 20         # the leave, in about 60 GB of memory
tests/faults/fleet/reads_anywhere_outlive_kills.py 5 10110 # 14 at once, to seed 10123; then from 10210
$TAGFLOW bench --only small-flows,small-stage,memory --mtu 9000 --runs 1
```
