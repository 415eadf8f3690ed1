# The clients, and bound sources

A call now succeeds only once its sources are bound, so one that names a silent sender waits. The clients had to say `final` wherever it is true, and wait well elsewhere.

## Which sources are final

| Source | Its name has one version because | Its bytes are safe because | Final |
|---|---|---|---|
| A Spark map | It has the task attempt's ID | LZ4 checks it, or it is synced | Yes |
| One that Spark has migrated | The same | It was **not** synced, so without LZ4 a power cut could leave zeros that no reader saw. It now is | Yes |
| A Spark pack | It has the stage attempt, and is ordered once | It has checksums | Yes |
| A map of an `Exchange` | It is random | It is synced | Yes |
| One that is written again after a loss | It may not: a power cut can undo the link, and another attempt then takes its name | It is synced | No. `ready` binds it |
| The examples | They make new files | They were not synced, and now are | Yes |
| The lab's pool and indexes | They are written before the run | The indexes were not synced, and now are | Yes |
| The lab's mischief | It rewrites them | Its readers check every byte | No |

Spark has no hook for a migrated file. A subclass of its resolver would need another constructor for each version, so the plugin puts a proxy in the block manager's field.

## How a call waits

`unavailable` with `unbound` hosts is no outage, so it does not use up the patience. A limit would fail a sound call whose sender has much to sum. The coflow's own host timeout ends the wait for a dead one.

The daemon gives that answer only after 10 s, which is long for a person at a terminal. So a call that has somebody to tell adds `until=trouble`, and repeats with the troubles that it knows.
A call that returns only with the verdict allows unbound sources, and so has each read once.

This added about 470 lines and deleted 100.
