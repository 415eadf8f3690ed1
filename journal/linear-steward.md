# A steward's work in proportion to its coflow

**Kept: members indexed by what is awaited of them, held calls filed under their cues, and one advance for each batch of messages. Both targets were missed
on a busy machine and a build with no LTO: 86 ms for 4,000 senders, for 40, and a p99 of 32 ms beside 1,000 waiters, for 20.**

## The problem

After each message a steward asked a dozen questions of all its members, and tried to answer all its held calls. So its work was messages times members, and messages times waiters.
The simulator charges no time for that, so only a profile showed it.

| Senders of 10 kB to one receiver | 1,000 | 2,000 | 4,000 | 8,000 |
|---|---|---|---|---|
| Samples under the steward before, ms | 32 | 88 | 472 | 2,660, in an earlier run |
| Now | 28 | 42 | 86 | 206 |

Half of the 86 ms hands out the shares, once. A sixth is page faults, since the simulator's 4,000 hosts share one fresh heap, and no function of the steward's has over 4%.

Six daemons on two cores. Host 0 takes calls on one coflow over 1,000 connections, and receives 20 small stages a second. One run each, in ms:

| Calls | Stages' mean and p99 before | Now | Calls answered in 8 s |
|---|---|---|---|
| None | 6, 10 | 6, 9 | |
| Waits of 5 s | 87, 1,039 | 7, 12 | |
| Waits of 1 s | 1,023, 2,076 | 12, 32 | |
| Waits of 1 ms | 2,062, 2,941 | 19, 141 | 7,143, and now 162,721 |
| Batches | 61, 162 | 30, 59 | 8,181 with 6,312 refused, and now 32,742 with none |

The thousand waits of 1 s all end at the same instant, and each then costs a status and an HTTP answer. We take that burst for the rest of the p99, and did not trace it. The three changes were not timed apart.

## Options

| Option | Outcome |
|---|---|
| Only advance once for each batch of messages | Not enough. A host that is not overloaded has one message at a time |
| Scan only every so many events, as the audit does | Not built. Each answer would be late by a timer, and each new question would be one more scan |
| A count for each question | Most questions also ask the link whether the member is silent, which no count of members can follow |
| **An index of marks, and the link's set of doubted peers** | A question takes the first marked member that is not excused, or the few that the link doubts. A guard keeps the index true, so no code can change a member and forget it |
| Mark a member lazily, at the next question | Questions take `&self`, so it needs a cell, and a copy of each member's old marks |

A held call is filed under the states and events that could change its answer. The states of one kind are ordered, so each advance tests only the first of each kind.
The risk is a missing cue, which a deadline would hide. So a temporary check tried every sleeping call after each advance, through 400 seeds of the soak, and none had an answer. It left out inventories, and calls beside a sender that was past asking.

## What the tests that count found

- **Each status of a complete coflow looked at every member,** for its receivers. So the thousand waiters that a verdict wakes were quadratic too.
- A sender of a wide source tells its sum by itself, and each that came after the flows had all sums compared afresh.
- A submission that waits for sums listed all its unbound senders at each message, and a reroute read the log again from its start.

## What still scans

- A poll, a page of receipts and a silent tick look at all members. Each is paced by a timer.
- A reroute, a rejoin and a restart deal the whole log again.
- Two copies, and a coflow with a leaver, look at each lot when they advance.
- Inventories are woken by every event. Each has already cost an order to every receiver.
- The doubted peers are looked at whenever a draft or a watcher needs them. That is 2% of the members where 2% are dead.
