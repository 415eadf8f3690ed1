# Sharing the API among clients

**Problem.** Each of the server's resources went to whoever came first. Measured on one release daemon,
on a busy machine, one run each:

| One client holds | Before | After |
|---|---|---|
| Two stalled uploads: another's delay | 59.6 s | 0.01 s; 1.7 s if each stalls after 63 MiB |
| 1,000 stalled readers of one flow: resident memory | 1,237 MiB | 162 MiB |
| The same: another process's read | 2.0 Gbps | 11.8 Gbps |
| The same: its own next read | 0.5 Gbps | 0.7 Gbps |
| 1,000 stalled readers of 5,000 flows | 1,459 MiB | 120 MiB |
| 2,000 unfinished heads, of 30 and 300 KB | 392 MiB | 98 MiB |
| Nothing: 1, 4 and 32 readers, median of three | 7.1, 15.2, 9.6 Gbps | 9.4, 18.4, 11.6 Gbps |

The last row shows only that reads are no slower: the load on the machine and other code differed too.

## Connections

A fixed cap for each user was rejected: one real client holds a thousand long polls, and all of a host's
Spark applications may be one user. So the heaviest client gives way, and only when none is left.

The first version counted strangers as one more tenant. Its test failed: with room for 1,200, a stranger's
idle connections broke a tenant's 1,000 long polls until both had 600. Strangers now go first, down to a
sixteenth, which a caller needs to show its token.

## Bodies

Reserving the declared length lets a client hold 64 MiB by sending a header. Charging bytes as they arrive
can deadlock, with every upload half done. So bytes are charged as they arrive, and one spare slot fits any
body. A temporary file would do too, but would make submissions depend on a disk that may be full.

## Readers

Closing stalled readers was rejected, since a Spark task reads at the speed that it computes. A reader cost
more than its small loads suggested, for three reasons:

- Each load kept one of the store's 2 MiB buffers. Small loads are now copied out.
- A load's share went back when the HTTP library took it, not when the socket did.
- Each call waited for 1,024 flows at once. That window now comes from a budget.

Shares are never taken back, so a process that stalls many reads slows its own next ones.

## Portions of the host's own limits

The server's resources were shared, and the control plane's were not: 8,000 waiting reads of one tenant took all 100,000 calls, and
every other tenant got `overloaded`. The same held for coflows, flows, manifests and the disk. These are worked out, not measured:

| Rule | What 50 greedy tenants get in turn, of 100,000 calls | Why not |
|---|---|---|
| An equal split | 2,000 each | Two wide reads fill that, on a host that is otherwise idle |
| Seven eighths of what others leave | 87,500, 10,937, 1,367, 171, 21, 3, 0 | The sixth shuts out the rest |
| A floor for each, and the rest to whoever comes first | 93,750, then 125 each | Behind one greedy tenant, an ordinary one cannot make one wide read |
| Both | 82,032, 10,254, 1,281, 161, then 125 each | Chosen |

Taking back, as connections do, fits only what can be broken off and repeated. An admitted coflow cannot.

Two limits needed more. The links cannot say whose manifests they are backlogged with, and tagging their streams was not worth it:
past the limit each tenant may add an equal part of as much again. And a semaphore for each tenant's disk reads would have been wrong. Its permits go to
waiting futures whether or not they are polled, and the future of a stalled reader is not, so twelve stalled readers would have stopped their whole tenant.
Jobs wait in a queue that the pool's own threads serve.
