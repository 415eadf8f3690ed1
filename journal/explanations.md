# Explaining a finished stage

## The problem

A stage that needs 10 s alone took 50, and left only "complete, after 50.0s". `tagflow why` knew the cause while it ran, but only when asked.
No metric counted a tenant's bytes until its stage was complete.

## Who finds out

| Option | Why, or why not |
|---|---|
| The steward polls its members, as for `why` | Two messages for each member and sample, even when nothing is wrong. Polls also feed the search for stragglers, so they would change what happens |
| The transport counts exactly whose bytes passed whose | It covers one cause of six, on the path of every burst |
| **Each member samples the function that answers `why`** | No message unless it is held up. A stage under 100 ms is never sampled |

Only the last was built. A step is 100 ms, or a sixteenth of the time that the member has been busy. Totals go with any report. A sender's
last report can lose the race with the verdict, and a cancelled coflow has none. So they also go alone when they have grown by a quarter, within 0.1% of the link.
A late source of 5 s that was cancelled read 3.96 s. Four like stages on one link read 0, 2.6, 5.0 and 7.2 s behind, of 0, 2.5, 5.0 and 7.5.

The steward adds the silent and the slow, from the troubles. For each cause it keeps one host, since a sum over hosts would count the same seconds many times.

## Where it is kept

In the register it would outlive the steward. But a released record packs into [about 40 bytes](released-records.md), keepers refuse work when full, and the
verdict's write would have to wait for the senders. So the steward's daemon keeps it in two rings, and others ask as `tagflow fleet` does.
The caller must first get the coflow's status, so it sees no more than `why` showed while it ran.

## Wrong guesses

- **Declared sizes give the time alone.** `tagflow submit --flow` declares none, so the plainest use said "not known". Members now report the bytes that they opened and saved, in 1 to 5 more bytes a report.
- **The steward sees a paused host.** With no client watching it probes so seldom that a pause of 4 s went unseen. The host now tells of it itself, by how late its sample came.
  A short outage by a kill is still only named, with no time.

## The cost

On two cores of a crowded machine, without link-time optimisation, and with no counter of instructions. Clusters of each program took turns.

| Stage | Daemons' CPU before | After |
|---|---|---|
| One flow of 1 kB on three hosts, two clusters of each, 4,800 stages each | 4,076 and 4,074 µs | 4,147 and 4,153 µs (+1.8%) |
| `scripts/stage_cost.py`, `one-call` | 13,481 and 13,943 µs | 13,595 µs |
| The same, `open-add-seal` | 19,751 and 19,441 µs | 19,530 µs |

A profile of the first put about 1% in formatting of all kinds, and 0.3% in the log's thread. So most of it is the line, which `TAGFLOW_LOG=warn` leaves out.

Simulated on `shelf`, where stages often wait, the control plane's bytes rose from 7.54 to 7.94 MB. All control bytes on the worst link went from 0.217% to 0.219% of it, and the mean stage from 302.2 to 302.6 ms.
