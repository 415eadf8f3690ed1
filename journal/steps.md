# A steward works in steps

## The problem

A steward cut its whole log into shares in one step. With 2,400,000 listed flows that took seconds, so [it was replaced without end](bugs/large-coflow-is-taken-over-without-end.md).
A search for every unpacking of a batch found a dozen more passes over the whole log:

| Pass | When | Now |
|---|---|---|
| The deal, and its sums, receipts and readings | A takeover, a member's restart, a reroute | In steps |
| The check of a reroute | Each reroute | In steps, and only of the batches that it names |
| What the log expands to | A term's first batch | In steps, and no batch is unpacked again for it |
| The lots | After each reroute | In steps |
| Unbound sources, and partitions | A term's first such call | In steps |
| The fates of batches | A host's loss | In steps |
| The receivers' terms | The verdict | In steps, by heaps of 16,384 flows |
| The sources for a copy | Once for each sender | In steps, and once for them all |
| Who sends or receives a flow | A fetch, a silent sender, a drain, a proof, a read elsewhere | From a layout of eight bytes a flow |
| Which logs name a sender | A drain, at each keeper | A long log is said to name it |

## The options

Only the last was built. The others lost on reasoning.

- **Another thread** would also hide one huge batch. But the protocol does no I/O and has no threads, and the result would still come back to a steward that had moved on.
- **Keeping every host's parts** makes a deal cheap. A part takes about 300 bytes, so 50,000 batches for 50 hosts would take 750 MB for the coflow's whole life.
- **Dealing beside the steward's other work** keeps the coflow's calls quick. But then every rule must hold for a crew of which half has its new shares, and there are hundreds of rules.
- **Pausing the whole steward.** It takes in nothing until its round is over, so to others it is one step and some slow messages, which the protocol already allows. No rule had to change. The price is that the coflow's own calls wait for the deal, as they did before. They are told to, so they outlast their timeout.

A round goes on by starting again from the top, and each long part keeps its place. A crew remembers whom it has dealt in this round, so a repeated request finds its work done. That also saves a second deal when members ask for their shares during a takeover.

The protocol reads no clock, so a step is counted in estimates. The rest between two steps is half of the time that the last one really took, which the driver's next pass shows. Without a rest a small stage would wait for one step at each of its hops.
Parts are packed while a deal lasts, and unpacked for one host at a time.

## Measurements

Twelve daemons on four cores of a busy machine, with the quick build, and one run of each. A small stage began five times a second, or twice in the first row. Before, the first three rows had no verdict in a minute, and small stages took up to 33 s.

| Case | Small stages: median, slowest | The most memory |
|---|---|---|
| 2,400,000 listed flows; a member restarts | 1.3 to 1.8 s for the two that needed that member, and under 0.5 s for the rest, in three runs | 540 to 620 MiB |
| The same; a receiver is rerouted | 10 ms, 2.0 s; and 1.1 s in another run | 1,040 MiB |
| 50,000 independent batches of 50 flows; the steward restarts | 7 ms, 0.8 s | 266 MiB |
| 2,400,000 listed flows; the steward restarts | 7 ms, 0.2 s | 669 MiB |
| 20,000 empty batches, rerouted without a pause for 20 s | 8 ms, under 50 ms | 42 MiB |
| One sender with 900,000 receivers on one host | 7 ms, 0.4 s | 477 MiB |

## What went wrong on the way

- A steward that had paused first ignored the link's ticks. One that was always at work then blamed a dead member after 2.9 s, with a host timeout of 2. A tick now waits like any other input.
- A repair's turn among the chores could come during a pause, and be lost. It is queued again.

## What remains

- **One batch, and one host's share, are not divided.** A batch of 100,000 listed flows took 0.2 to 0.7 s. A member with 200,000 sources took 0.4 to 1.7 s over its share, which is what made the slowest stages above. Its profile is flat. A member cannot pause as a steward does, since the transport's events and its readers would have to wait too.
  Both are bounded by limits on a batch and a host, and keepers [back off](bugs/takeovers-are-not-paced.md) if such a step outlasts their patience.
- **The verdict's write** carries 17 bytes for each source to each keeper at once. The steward's peak of memory comes then. After a reroute it passed 1 GiB at 2,400,000 flows, and 4,000,000 were not tried.
- **A reroute still sends whole shares** to the hosts that it concerns. Those that come during a deal share the next.
- A read of 1,048,576 flows, and a shuffle of 1,000,000 tiny ones, were not measured again.
