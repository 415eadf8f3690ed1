# A shuffle that is read while its maps run

## The problem

An `Exchange` gave nothing before its verdict, read a partition whole into memory, and failed with `no_space` if it was larger than its hosts' room, or had one hot partition.
A trial that streamed 400 MB through 150 MB with independent batches needed its own numbering, retries and withdrawals, and 35 of its batches failed for 40 that were delivered.

## The choice

A map's pieces must be of one attempt, though readers take them at different times. And something must know when every reader has passed a map, with no coordinator.

| Option | Why not |
|---|---|
| A batch for each piece, which its reader withdraws | Two partitions could get different attempts of a map. A commit before the pieces mends that, but costs a write of the keepers for each piece |
| Free each map as soon as all have read it | A reducer that fails could never be run again, even in a shuffle that fits |
| A window of bytes that the caller chooses | No default is right, and a hot partition fills one host long before the window does |
| The owner's process counts the readers | They would need a channel to it |
| **A batch for each attempt, freed only when a map lacks room** | Chosen |

The coflow's events already are a log that every process reads in the same order. So a map that lacks room *asks* there, and readers *answer* with how many maps they have passed. Both withdraw a batch that was never added, whose number is the message.
Each such entry stays in the record, so only the slowest readers answer. A fast one then answers once for each refilling of the disks, and not for each map.

A withdrawal frees its task, so a late attempt can be saved after the winner has gone. Readers therefore take the first `saved` event of each map, and not whichever batch now has the task.

## A read that waited behind its own later flow

A hot partition's reader hung in about one run of ten on busy cores. Its host had room for one fetched flow, and a later one had taken it. The loan would have made way, but only for the first flow of its read that was not yet spent. That was a local one, which the read had had before the loan began, so nobody ever spent it.
A loan now makes way for the first flow that a reader waits for and that lacks room, and deletes only later ones. Our first guess, that a later share's flows were missing from its line, changed nothing.

## A batch that stayed held back

A writer hung in 5 of 96 runs of `streaming_reader_starves_on_full_host` on busy cores. Its receiver had the offer and the room, gave no credit, and reported no trouble. By reading, the offer had come before the batch's part, so the batch stood in line as one that was over. Only a retry looked at the line again, and the part's arrival cancelled that. Such a batch is now looked at on every event.

## Two classes

It is a class of its own, since an independent coflow cannot have two copies. The plain `Exchange` only gained `stream`, which reads one piece at a time after the verdict.

## Two more hangs of that read

On crowded cores, 13 of 130 reads of a hot partition at its full host took over 12 s. After both fixes none of 143 took over 5 s.

- A loan gives up the offers that do not fit, and asks for them again. The transport forgets such a flow one exchange after its lender has been told. An offer that came in between was forgotten with it, and made again only after 10 s. It is now answered with `Later`.
- The room for readers was that of the host's mean new flow. A host with a hot partition and an empty one kept half a piece's worth, and could never fetch one. A batch's worth was not enough either: a tester's piece of an eighth of the room followed small ones. The margin is now a quarter of a small host's room.

## A read that paused

A loan fetched ahead until its host was full. Two streams that were read in step then gave no pair, and one open stream failed another job with `no_space`.
Evicting other loans' flows would not do, since a paused read still waits for a window of flows and takes the room again. So a loan leaves three bytes for each that it holds, beyond its first flow. That holds off one paused read, and about ten with pieces of a 24th of the room.

## Lost hosts

| Case | Before | Now |
|---|---|---|
| A receiver dies after the verdict | `host_lost` after 60 s | The reader has the partition sent again, as in an `Exchange` |
| A host dies with a piece and its files, after that was read | `finish` failed after 60 s | After 10 s `finish` frees what all readers have passed. A reader that has seen a host lost says so at its end, unasked |
| A receiver dies when all hosts are full | `run` never ended | It raises `HostLostError`. To finish, some winner would have to be dropped and sent again with the same bytes, or the hosts kept from filling |

## A read of partitions on a small host

It read the indexes of up to 64 located flows before it passed any on. If some had meanwhile made way for an earlier flow, it fetched them again one by one, and spent none, so it waited for room that only it could free. That was 4 of 8 runs, and 3 of 3 once a loan took less room.
Such a group now goes flow by flow. Then 25 of 25 reads ended, in 1 to 8 s on crowded cores.
