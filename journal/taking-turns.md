# Tenants take turns

[Three bugs](bugs/tenants-share-one-line.md) were one mistake: a line for the whole host, served in order of arrival.

**The rule.** A wait grows with the number of other tenants, and not with how much each has waiting.

## In the API

`http/lines.rs` has the one mechanism, which request bodies already used for their spare buffer. Each group has one waiter at a time in the line of the group around it. Looks for batches go by coflow, tenant and host, and bodies that wait to be parsed by tenant.

Turns alone do not do for sources' calls, since a call keeps its place for 5 s: another tenant would wait that long for each of its questions. So each tenant also has its portion of the places, and the last ones stay free. Within a tenant the lines are by coflow and kind of question. A tenant's sound source beside 4,000 of its own that wait takes one turn for each question with 100 places, where order of arrival needs 40.

At first a call gave way only if all places were taken. Calls that began together then saw the place that the first of them had freed, so one changed hands in each turn. It now gives way while any of its tenant's waits.

| Considered | Why not |
|---|---|
| `Budget`, which readers use | It wakes every waiter at each release, and would give a lone tenant two thirds of its places |
| One look for all the sources that name a coflow | Each added batch would send all of them to the steward again |
| Turns for lists of available hosts | One tenant's 60 tasks would still take 30 s. Instead all calls that find no place share the next survey, which begins after each of them came |

## In the control plane

Writes of readings and roll calls book their time ahead, so there is no queue to reorder. In `turns/bookings.rs` each tenant has a clock of its own, and pays for a turn as many times over as there are tenants with turns booked. Before, one tenant's hundred coflows that were read early made another's wait for all of them.

A booking is never moved, so a tenant that joins takes its share on top of those that stand. That is half as much again for two tenants, until the first one's bookings run out. To move them would need a timer for each waiting steward to be set again.

Moves, repairs and takeovers do queue. They have a queue for each tenant, and the queues take turns. Receipts keep their one clock, since nobody waits for them.

The API's lines are futures and the control plane has no runtime, so the two share the rule and the count of portions, but no more code.

**Tests.** `portions::of_the_turns_for_early_reads`, `portions::of_the_turns_for_moves`.
