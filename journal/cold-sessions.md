# A first stage's sessions

**Kept: hosts keep sessions with their companions, and a transient host leaves a wide submission to a keeper. On 4,250 hosts a steward then reached all senders in 0.4 s, where it took 4. The stage as a whole gained nothing that we could measure.**

## The problem

A first stage of 4,050 by 200 needed 810,000 handshakes, and its steward 4,250 more, one after another on the thread that runs its control plane. [The records of that run](where-the-time-goes.md#the-second-run)
show the steward's machine with no idle core for 6 s. Members that had their shares found it silent meanwhile, and went to the keepers.

## Options

| Option | Outcome |
|---|---|
| Sessions between all hosts | 50 million among 10,000 |
| Deal the shares through a tree of members | Not built. Each member still reports to the steward, which needs the same session |
| Relay a transient steward's messages through stable hosts | Not built. Each datagram would cost twice, for the coflow's whole life |
| Handshakes on other threads | Not built. The machine had no core to spare |
| **Sessions ahead with all of up to 256 hosts, or else with up to 256 stable ones** | Chosen. They are renewed before their hour is up, or a wide stage would renew them all at once |
| **A keeper as the steward, for over 32 strangers** | Chosen. It already has every session, and costs one hop. The 32 is an estimate: 8 ms of handshakes against two hops and a write |

A stable host greets all others at its start too. Among 10,000 that is 30,000 datagrams over 200 s, beyond the 5,000 that a restart was to cost. Without it, each sender's first datagram to it would be lost.
Open coflows keep the steward that opened them, since their senders come one by one.

## 200 by 200 on one machine

Flows of 10 kB among 200 daemons, on two or three cores that other work shared. Times there say little, so these are CPU-seconds.

| Run | First stage | Later ones | First over later | Handshakes in the first |
|---|---|---|---|---|
| 0.6.0, on another day | 34 to 37 | 6 to 8 | 5 | 69,000 |
| Two cores | 46 | 32, 33 | 1.4 | 0 |
| Three cores, three times | 52; 36; 49 | 31 and **93**; **52**; 32 and **93** | 1.7; none; 1.5 | 0 |
| Two cores, with the changes below | 36 | 27, 30, 29 | 1.3 | 0 |

The later stages cost four times what 0.6.0's did on that day. That may be the machine: 0.6.0, run once on the same two cores beside a build, had no verdict after 60 s and 58 CPU-s.

## A draft that still ended

The bold stages saved their bytes two or three times over. A log of each new term showed why. A member that had found its steward silent for a moment, and now heard it again, still asked a keeper three seconds later.
It no longer called the steward silent, so [the rule for drafts](duelling-drafts.md) did not apply, and the keeper ended the draft. Such a member now asks its steward first.

The same log showed keepers replacing a busy steward of a written record on one member's word. A keeper that hears the steward now sends that member back, for as long as it would for a draft.
The four stages of the last row each ended within 19 s and saved no byte twice. Before, three of eleven had.

## Mistakes

- The first version waited for its chosen keeper even if all hosts knew it to be dead. The simulated tier showed wide stages of over a second.
- We took the moment at which all receivers end for a sign of one shared obstacle. It is only that each needs the slowest sender.
