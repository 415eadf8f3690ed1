# A host that froze for 12 s was given up, with default settings

**Found by** the tester of the Spark connector.

**How it showed.** A barrier job was aborted. A stream lost 419 of 1,712 rows with its receiver. A job with random keys changed its rows, since another executor had no daemon to read the kept maps from. Stock shuffle only waited.

**Cause.** The driver removed a silent host's executors if their maps were kept and they had no cached block. It never asked whether their running tasks could run again.

**Fix.** That shortcut is gone, and only `spark.tagflow.lostAfter` gives a host up. Adding barriers and receivers to the exceptions would not have done, since any task may have an effect that must not be repeated.

**Cost.** A job that has tasks on a host which goes silent for good waits for Spark's own timeout, a minute or two, where it waited about 6 s. Its kept maps still do not run again. A host that is killed or gives notice costs no more than before.

`clients/spark/study crash silence --workers 4 --cores 1 --rounds 1 --systems auto` ran once for each cell, all four at once on five cores of a busy machine. No map ran again.

| A host, in mid-stage | 0.5.0 | With this release's fixes |
|---|---|---|
| Is killed | 48 s | 47 s |
| Goes silent | 50 s | 101 s |

**Tests.** `clients/spark/ordeals host_freezes_under_barrier receivers_host_freezes host_freezes_beside_one_without_daemon`. `silent_host_is_given_up` now sets `lostAfter`.
