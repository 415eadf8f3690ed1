# One check against answers from memory

**Problem.** A steward that has been deposed may not know. Most calls waited for a write of their own, which shows that it still leads. Five kinds trusted an older one, each for a reason that held only for its usual answer.
The wait for trouble once answered on that trust, and was patched. Then [a follower did](bugs/deposed-steward-answers-followers.md).

**Rule.** Each held call notes the first write that is sent after it came. `Held::may_get` sees every answer, and lets it go only once that write is chosen. Otherwise the steward writes, and works the answer out again.
The exceptions are listed by answer, not by call, so a new kind of answer waits by default:

| Answer | Why it needs no write |
|---|---|
| Any, from a released record | Nothing follows a release |
| "Ask again" | No client hears of it |
| A receiver's question for the owner's key | The same. It was a status, and is now an answer of its own that earns no permit |
| Where partitions are, and a loan's later orders, unless the lease deletes | They only lead to flows, which have the right bytes or none |

## Options

| Option | Result |
|---|---|
| Patch the follower, as the wait for trouble was | Not built. A test of eleven kinds of call shows that it would have missed partitions |
| A write for every call | Not built. A wait that comes just after its submission would add a write to each short stage, and so would the first read at a receiver that has yet to hear the verdict |
| Check the answer | Chosen |

## Cost

- **A plain stage takes no more writes.** The verdict's write is sent after the wait came. The tests of `control/cost.rs` count syncs exactly, and pass unchanged: 4 + 6 + 4 for a short stage on six keepers.
- A follower with an event at hand takes one write, where it took none. Those that come together share it. One that is already waiting is answered by the event's own write.
- Under a lease that deletes, each read of partitions and each later call of a loan takes a write too. They therefore need the keepers, and give `unavailable` without them.

## Also found

A reader's call kept its number when it was asked again, and took a new start time. A late answer to the first question could so have earned a permit from the second. It now takes a new number. That was found by reading, and has no test.
