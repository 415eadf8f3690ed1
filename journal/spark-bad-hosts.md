# Spark: going round a bad host

## The problem

The plugin learnt of a bad host only from that host's executor. With an external shuffle service, map
outputs outlive their executor, and then nobody said anything. A dead daemon there cost every stage the
whole `host_timeout`: 77 s for a stage of 0.4 s. A draining one refused its batch, which fails the
coflow, so all the other hosts' blocks went by stock shuffle too.

## Who notices

| Option | Why not |
|---|---|
| A timeout on reads | Waiting behind other stages is the design, so no timeout is right. |
| A shorter `host_timeout` | It belongs to the cluster, and fails other clients' coflows across a restart. |
| Each executor asks for the status | One call a second from each executor, and each is a write at the keepers. |
| The driver asks | Chosen. It already asked, to renew the lease, and a status names the silent hosts. |

The driver tells the executors through an RPC endpoint of their own, since Spark's plugin channel goes
only the other way. A read gives up only when every flow that it still lacks is from a shunned host, so
no healthy host's bytes move twice.

A host comes back when an empty flow from it to itself completes. That needs no executor, and no new
call in the daemon. The same trial with a real file replaced the executor's comparison of its
directories with the roots, which could not see a wrong mount or owner.

## One rule for failures

The plugin had a list of the error codes after which a new coflow was worth opening, and `draining` was
not on it. Now any error that names a host ends the coflow, and the successor leaves that host out.
Reads that were under way move to the successor, not to stock shuffle.

The patience fell from 30 s to 5 s. Falling back is always safe, so a long wait buys nothing but a few
more bytes on Tagflow. Calls that should be quick now have it as a deadline too: without a quorum of
keepers, each stage used to wait for two of the daemon's 20 s call timeouts.

A short patience had a trap. The daemon counted as gone when no probe had succeeded for that long, which
is also true after a long garbage collection. Now a probe must have failed too.

## Events that never come

Spark drops listener events when a queue is full. A longer queue or a queue of the plugin's own makes
that rarer and no more. The driver now holds each stage's `TaskSetManager`, and looks at it every second;
the event only makes it look sooner. The same object gives the number of tasks, which for `take(1)` is
not the number of partitions.

## Wrong guesses

- A decode error in a stream that joins many maps seemed to need the right map named, since under a
  shuffle service Spark keeps a lost executor's outputs. But on a fetch failure it drops all the outputs
  of the executor that is named, so the search for the culprit was deleted.
- The first trial after an outage was a coflow with no flows, which the API refuses. The driver never
  came back, and `drivers_daemon_is_absent` said so.

## A host that is really lost

Going round a silent daemon is right when only the daemon is dead. When the whole host was, the fallback sent tasks to stock shuffle, which hung on the same host, and the
host's own tasks hung too. With its processes stopped, a stage of 1 s ended after 68 s, when Spark's master missed the worker. With its link cut, it took 35 s.

A fetch failure alone would not do: Spark keeps the executor, and may send the rerun there. So the driver also removes it, by the calls that Spark makes when heartbeats stop.

The hard part is being sure, since a needless fetch failure can change a job's rows.

| Evidence | Why it is not enough |
|---|---|
| The daemon is silent | It may be all that died |
| Spark's heartbeats have stopped | They come every 10 s |
| The driver cannot connect to the executor | A firewall may always have stopped that. Executors know what stock shuffle can reach |
| A connection is accepted | The kernel accepts for a process that will never run again. So the witness ends its side, and waits for the server to close |
| No block server answers, and the daemon is silent | On a host whose daemon died an hour ago, any long garbage collection would count |

So both must stop together. One answer after the daemon fell silent clears the host until the daemon returns. What remains is a host that freezes whole for
longer than 9 s and then comes back, or a daemon that dies inside a garbage collection as long. 8 s of knocking is the most that keeps the stage's cost safely under 15 s.

Two things had to wait for the answer. Tasks must not turn to stock shuffle meanwhile, as nothing gets them out of it. And a stage that waits for packs has named no host to the daemons
yet, so a late pack starts the knocking too.

| The stage's time, s | Healthy | Host lost |
|---|---|---|
| Processes stopped before it | | 11.8 |
| The same, with packs | | 13.2 |
| Link cut before it | 0.4 | 11.4 |
| Link cut in mid-transfer of a sort | 3.1 | 16.2 |

## A damaged pack

A block that could not be decoded was always blamed on its map, although in a pack it is our copy. Retrying by stock shuffle after a decode error would not do: records from before the error have been
handed out, and a codec with no checksum gives wrong records and no error. A checksum for each partition is known too late for the same reason, and one for each block is 8% of a 50-byte block.
So a pack is in frames of up to 64 KiB, each checked before any of it is decoded, and the existing fallback goes on from that byte.
