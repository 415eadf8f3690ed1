# Checking every byte without changing the timing

A replay must read back all that it moved, 12 GB on the rack workload and 260 GB on the scaled fleet, and it
must report times that the checking did not change.

## Where the bytes come from

| Option | Cost before the run | What a check catches |
|---|---|---|
| A file for each sender entry | Writes the whole workload once more, and needs the disk for it | Everything |
| One small pattern, repeated | None | Not a swapped or shifted flow |
| One pseudo-random pool, a different slice for each entry | 64 MiB plus the largest entry, and one index file an entry | A misplaced flow, but for odds of 1 in 2^26 |

Only the pool was built. Its bytes are a function of a per-run seed and the offset, so the checker computes
what it expects and never reads the file that the senders read. Every machine of a run can also make the same
pool alone. An end-to-end test flips one byte of the file and requires the run to fail.

The price is that senders read from the page cache, so a replay says nothing about source disks.

## When to read them back

The first version (0d42299) read and released each stage as it ended, on threads at nice 19, with a cap on
reads in progress. The guess was that CPU was the only thing to protect. It was wrong. Rack workload, seed 1,
real, on a quiet 32-core machine, at 99c106d:

| Reading | Storage | `fifo-tiers` mean | p99 |
|---|---|---|---|
| As stages end | One virtual disk | 1,222 ms | 22.8 s |
| After the last stage | The same disk | 625 ms | 8.7 s |
| As stages end | tmpfs | 624 ms | 8.8 s |
| Simulated | | 622 ms | |

`fair` (3,519 ms) and `fifo-lm` (2,059 ms) were about twice their simulated figures too. The tmpfs row clears
the CPU: the reads and deletions of 48 hosts were competing with their writes and syncs on the one disk that
they share. Priority does not help, since the daemons do that I/O, not the checker.

Using tmpfs by default would have fixed the figure and removed the real syncs. So a replay now keeps stages on
disk, unread, while they fit in 60% of the free space, and only checks the overflow as it goes. The report
counts the stages that were checked during the run. `--chaos` always checks at once, because reads during
faults are part of what it tests.

## Several machines

Each machine's replay can reach only its own daemons, so it cannot know when the others have read a stage or
finished. A side channel would have needed its own ports, keys and failure handling. The machines meet through
Tagflow instead: a coflow with one late sender on each machine completes exactly when all have arrived. They
meet once before reading back and once before leaving. Nothing is released in between, so the disks must hold
the whole run.
