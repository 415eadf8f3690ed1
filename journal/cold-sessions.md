# A first stage's sessions

**Kept: hosts keep sessions with their companions, and a transient host leaves a wide submission to [a keeper that answers](#the-keeper-as-steward-again). On 4,250 hosts a steward then reached all senders in 0.4 s, where it took 4. The stage as a whole gained nothing that we could measure.**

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

## The keeper as steward, again

[That part was shelved](shelved-work.md), since without hints between hosts it waited for a dead keeper. So companions alone still left a transient steward all its handshakes.
These runs had 1,000 senders and 50 receivers on 50 machines, with that build. Times are ms from the call until half, 90% and all of the members had their shares.

| The steward | Runs |
|---|---|
| Had no sessions | 125, 276, 350; 197, 461, 614 |
| Had them | 33, 56, 80; 25, 69, 90 |

**The limit.** A share with 200 receivers has under 1 kB, so 4,000 take under 80 ms at 0.4 Gbps. No window binds, since each fits one datagram. [A handshake](sealing.md) takes about 0.12 ms at each end, so 4,000 take 0.5 s of
one calm core, and three more datagrams each. Those runs show 0.35 to 0.6 ms for each stranger, and 0.08 to 0.09 with a session. So only a steward with sessions can meet 1 s: it should need about 0.35 s for 4,000.

| Option | Outcome |
|---|---|
| The first keeper, unless it is known to be dead | The shelved design. A transient host rarely knows |
| Go on to another keeper when the first is late | One that deals thousands of shares is late, and a second draft ends the first |
| **Greet all six, and call the first to answer** | Kept. It costs a round trip, and picks a keeper that has time. If none answers in a quarter of a second, the host leads |
| Shares through a tree of members | Not built. Those are strangers to each other, and each still needs a session to report |
| The share inside the handshake's first message | Not built. It could be replayed, and a stolen host key would open it |
| Parse the host's own key once, and not for each handshake | Not built. It is one of six operations on the curve, and one of the two cheap ones |

The way through a keeper adds four hops, about 5 ms there, and spares two and 0.3 ms for each stranger. So it is taken from 17 strangers on, which leaves room for the admission's own write: a keeper does not hold that back for the verdict.
A manifest of over 1 kB for each stranger stays, since the keeper must cut it again.

On one busy machine, with 280 senders and 12 receivers on four cores, the last share of two wide stages came at 423 and 423 ms before, and at 114 and 63 now. Their handshakes, counted at both ends, fell from 558 and 204 to 104 and 0.
The 104 were probably companions' late rounds. In a stream, the last share of the median stage of 14 to 96 senders went from 68 ms to 16. Each is one run, and the cores' queues make up much of it.

**Costs.** The client's host is no longer the steward, so it has one replaced that is silent for a second, as any other host's call does. Stable hosts do the stewards' work of all wide stages.
An open coflow keeps its steward, and a cluster of over 256 stable hosts has no companions. Those still pay for each handshake.

**The 810,000 handshakes** of a first stage would take 0.5 s of each receiver's control plane, and 25 ms of each sender's. In those runs companions had made them all ahead. A sender has its own about 5 s after it joins.

### Members that asked for a takeover

A member that had once found its steward silent asked for its share again three seconds later, whatever it had heard since. Each such request has the steward cut its whole log. Now a silence that has ended is forgotten, since a link announces any loss.
A member with a leave to stop still asks, as does one that has had any other sign.

### A small stage

In the same cluster the median stage of up to 8 senders took 43 ms, and 31 with links set four times as fast. The control plane had 21 and 17 of those:

| Step | ms | What it waits for |
|---|---|---|
| The call | 2.1, 1.9 | The Python client |
| The last share | 9.5, 5.7 | Three hops, since the senders are strangers. A round trip under load took 2.5 to 3.2 ms, and one in ten over 5 to 9 |
| The last report | 1.5, 2.1 | One hop |
| The answer | 7.6, 6.3 | Two hops, the fourth of six syncs, and the client |

We found no timer on that path. A relay would spare the shares one hop, and reports straight to the keepers another. Neither was built. The limit of 5.2 ms counts four idle hops, and a stage takes nine loaded ones.
What did go is the greeting that each member sent to each new steward, which only a young host or an open coflow needs. Eight senders and two receivers then took 59 control datagrams, for 69.

## Mistakes

- The first version waited for its chosen keeper even if all hosts knew it to be dead. The simulated tier showed wide stages of over a second.
- We took the moment at which all receivers end for a sign of one shared obstacle. It is only that each needs the slowest sender.
