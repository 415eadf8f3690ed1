# A decommissioned executor exited before its maps were kept

**Found by** the tester of the Spark connector.

**How it showed.** An idle executor deleted its files 2 s after the notice, with seconds of deposits left. Its maps ran again, and rows changed.

**Cause.** Spark lets such an executor exit once it has no task.

**Fix.** `Anchor` puts a task that never starts in the executor's table, until the driver says that its maps are kept or cannot be. Waiting in the plugin's shutdown would not have done: Spark has dropped the outputs by then, and the JVM's hooks get 30 s.

**Cost.** A decommissioned executor stays a second longer, plus the time that its deposits take.

**Tests.** `clients/spark/ordeals idle_executor_is_decommissioned`.
