# Simulated faults: what they found, and what they missed

## Many small runs

A large workload under faults takes a minute and tries one plan. A cluster of up to 12 hosts with up to 20
stages takes about 15 ms, and races in the control plane need few hosts. So each soak seed draws everything:
hosts, rates, sync times, deadlines, policy, clients and faults. Pauses and fault lengths are drawn on a
logarithmic scale, since a race needs microseconds and a deadline needs seconds. Many runs use only a few
kinds of fault, because a crash soon wipes out the state that a slower fault builds up.

The virtual disk gives only what the store promises: records overtake pieces, a crash keeps a random prefix
of each, and a discard can be undone.

## The first soak was too kind

It passed all but 4 of its first 10,000 seeds. Each time it was made harder, it found more.

| Added | Found |
|---|---|
| The first version | Wrong bytes: a host that was sender and receiver lost its disk after the verdict, and served a rewritten source. And one shared retransmission timeout that fed on itself under 23% loss, so live hosts were given up after the network had healed |
| 40,000 seeds, tight limits, host list changes | A keeper with an old disk that took a coflow over 28,000 times and never stopped. A removed host that blamed live ones |
| **A bound on the wait after healing** | Two offers of one flow that swapped places, and stalled it for 10 s. Late data that withdrew a newer offer. A receiver that restarted between taking its share and acknowledging it |
| Replacing hosts as soon as `handovers_left` is 0 | The gauge fell before live registers were back: 41 of 10,000 seeds lost a coflow or gave a second verdict |
| 120,000 seeds | An answer meant for an earlier boot, taken as proof of repair. An intact source refused, because the verdict was reached while two senders were silent |
| Several hundred thousand more | A wiped receiver that never asked for its flows. A record that never expired. A slow term that counted the empty promises of two hosts replaced in turn |

The bound mattered most. Deadlines were cut to 2 to 4 s so that faults would outlast them, and the only
demand was that everything ends. But that also made every slow safety net quick: a lost wake-up that would
cost a user 10 or 30 s was mended in one, unseen. Now a fifth of the runs keep the default deadlines, and a
call that waits 10 s in a healed cluster is a broken promise.

My first fix for the swapped offers told the displaced sender to offer again. Two of the next 30,000 seeds
lost that one frame. Ignoring the stale offer needs no message, and holds.

## Does it catch bugs in the protocol itself?

The bugs that the tests plant are in the simulator's driver, so that the shipped code has no switch for
them. They are crude. So I also broke the protocol in 15 places, one at a time, and ran 2,000 seeds of each.
The unbroken code then failed 1.

| Change | Seeds that failed |
|---|---|
| A keeper votes before its sync | 111 |
| A quorum of 3 of 6 | 34 |
| Two of three keepers count before they have caught up | 5 |
| An expired ID looks new | 1,860 |
| A promise does not refuse lower ballots | 714 before the time ran out |
| Complete without a seal | 1,824 |
| Complete before the last batch is shared out | 358 |
| A call is answered before its write is chosen | 1,220 |
| A status needs no fresh write | 1,094 |
| Stored flows are not restored | 1,374 |
| A restarted receiver does not ask for its flows | 80 |
| Orphaned flows are never discarded | 144 |
| Duplicates are stored | 491 |
| A flow is saved when its last piece is, gaps or not | 201 |
| A receiver accepts an offer of other bytes than it has begun | **1: missed** |

The last is a second line of defence. The sender's fingerprint refuses first, unless the sender has also lost
its disk in mid-flow. The rarest catch is 1 seed in 500, so the 200 seeds in the tests are a smoke test, and a
change to the control plane needs the long run.

## Where the test was wrong

Three kinds of failure were the test's. A submission may rightly be refused for a source that the run has spoiled; it
is now allowed for that job alone. A cluster that shrinks from three hosts to two cannot also lose a disk,
since the two may be a record's only copies. The guarantees now say so, and the soak leaves that pair out.

The third is the order of a list change. The soak gave out the new list in any order, over up to 10 s. The manual
says to stop a removed host first and start an added one last, and the soak now does. Out of that order, a host
that hears nothing from its peers for the host timeout can still fail a coflow and name a live peer.

## Two excuses that were too wide

Every seed gave complete coflows a lease, so that the run could end with empty hosts. The default, no lease, was
never run. Now half the seeds have none. Their clients go away for longer than a lease and the retention time, come
back, read, and release. A last sweep releases what an unanswered call admitted, and finds only complete coflows.

That found a bug in 2 of 10,000 seeds. A keeper that started with a new host list could get the new term's value
from a peer before the steward's own write. It then never counted the handover as done. A lease had always ended the
coflow, and the handover with it. Without one, `handovers_left` stayed above 0 and the operator waited for ever.

A cut link was recorded as a partition, which excuses `host_lost` for any host. Now it excuses only its two ends,
and only with a flow across it or no way round. That found no bug. It does notice one: with detours switched off, 11
of 2,000 seeds blame a live host. [mutations.md](mutations.md) has more such trials.
