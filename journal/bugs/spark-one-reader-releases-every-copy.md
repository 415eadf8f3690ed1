# One reader's trouble released every copy of a shuffle

**Found by** the tester of the Spark connector.

**How it showed.** Dynamic allocation had given back the maps' executors. A new executor's host was then at its quota, or its daemon was dead or restarting. All maps ran again, and a job with random keys lost about 4,500 of 60,000 rows and doubled as many. Stock shuffle gave each row once.

**Cause.** A task could read a last copy only from its own daemon. It reported its own trouble as an unreadable deposit, at once if that daemon had never answered, and the driver released all the shuffle's last copies without asking about any.

**Fix.** Such a task has another executor or the driver make the read (`Relay`, `Helpers`). `Inquest` alone gives a deposit up for a reader: when a second daemon says that it is lost, when its bytes are no map's, or when nobody has reached it for `spark.network.timeout`. One with two copies stays even then if the daemons say that it is whole. Other deposits go with it only on their own evidence.

Two other ways were rejected. Failing the task does not move it, since Spark may put every attempt on the same executor. Serving deposits from Spark's block server would block its network threads, and turn each failure into a fetch failure.

**Cost.** Relayed bytes pass through the driver, 1 MiB at a time, since executors take no calls from each other. A read whose holders are all silent waits somewhat longer than the timeout.

**Tests.** `clients/spark/ordeals reader_is_at_its_quota readers_daemon_is_away random_faults`.
