# An idle application did not replace a dead host's copies

**Found by** the tester of the Spark connector.

**How it showed.** A host died between two jobs, and an executor elsewhere 40 s later. That executor's maps ran again, and rows changed.

**Cause.** Quiet hosts were tried only while a job with a shuffle ran.

**Fix.** They are also tried while any deposit has a single copy, at least once a minute.

**Cost.** An idle application makes a trial coflow a minute for each host that its executors have left.

**Tests.** `clients/spark/ordeals host_dies_between_jobs`.
