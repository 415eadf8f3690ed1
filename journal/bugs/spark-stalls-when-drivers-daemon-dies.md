# A Spark job stood still for 60 s when the driver's daemon died

**Found by** tests of the clients.

**How it showed.** The driver shared a host with an executor, and that host's daemon was killed in mid-transfer. Tasks elsewhere waited for `host_lost`.

**Cause and fix.** Those of [the hang with no quorum](spark-job-hangs-when-two-daemons-die.md): the driver took a status that it could not get for good news.

**Test.** `clients/spark/ordeals drivers_daemon_dies`.
