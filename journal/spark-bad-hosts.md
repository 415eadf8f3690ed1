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
