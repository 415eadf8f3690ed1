# Executors were given back after their maps' copies had expired

**Found by** the tester of the Spark connector.

**How it showed.** The driver's daemon was down for longer than the lease. The idle executors then went with the only files, and rows changed.

**Cause.** A renewal that got no answer was only logged, so the maps still counted as kept. Making room had the same flaw: it released a deposit up to 250 ms before its executor was held again.

**Fix.** A deposit lets its executor go only if the latest renewal was answered, with no lot at risk. One that must make room is released only once its executor is held, under the lock with which Spark chooses idle executors. Since executors may be gone before such an outage starts, these deposits have a default lease of an hour.

**Cost.** Under dynamic allocation with no shuffle service, a driver that is killed leaves its kept maps on the disks for an hour, unless `spark.tagflow.lease` is set.

**Tests.** `clients/spark/ordeals copies_expire`.
