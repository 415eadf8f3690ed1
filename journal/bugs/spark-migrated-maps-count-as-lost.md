# Migrated maps were read only from their deposits

**Found by** the tester of the Spark connector.

**How it showed.** After a graceful decommissioning, an executor with no daemon had a fetch failure although live executors had every file. Rows changed, or the job was aborted.

**Cause.** A deposit became the last copy when the executor that made it left, wherever its files had gone since.

**Fix.** The ledger says which executor's files are gone, and a reader compares that with where Spark lists the block. An unkept output that migrates now waits for a deposit from its new executor.

**Tests.** `clients/spark/ordeals maps_migrate_beside_host_without_daemon`.
