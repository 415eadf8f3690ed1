# One deadline for a waiting read

**Kept: a read that can give its client nothing, and for which this host saves no byte for 30 s more than the host timeout, gives `unavailable`.**

## The problem

Testers found three reads that gave no byte and no error. Each wait had a timer of its own, which something other than the read's progress kept resetting. One was never reduced, so fixing causes could not close the kind.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| A deadline for each waiting flow, in the control plane | A read waits for a window of flows, and the later ones wait for as long as the client pauses. It would miss waits for a loan, a disk or memory. It would also hide hangs from the soak |
| 10 s, as for a lack of room | It would come before `host_lost`, which names the host |
| A fixed time for the whole read | It fails large flows on slow links |
| **A deadline on the answer's next step, in the HTTP layer** | Chosen. Only there is it known that the client waits |

Progress is a new high in the bytes that the host has saved for the coflow and the read's loan, so flows that are deleted and fetched again do not count. The time runs only while every awaited flow has been saved once.
It is counted in six checks, so a pause of the host fails no read. The first check sets the mark, so the error comes after 105 s by default.

## The cost

A check of a source, or a repair at another holder, moves no byte to the reader's host. If it outlasts the deadline, the read must be repeated. The work goes on meanwhile.

A host cannot tell which batches of an open coflow are saved, unless it receives them. So another host's read has its deadline only from the verdict.

`read_has_one_deadline` has three reads that must end and three that must not.
