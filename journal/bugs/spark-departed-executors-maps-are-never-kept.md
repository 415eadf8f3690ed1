# Under a shuffle service, a departed executor's maps were never kept

**Found by** the tester of the Spark connector.

**How it showed.** With `keep=always`, an executor died as its maps ended, and its host 40 s later. The maps ran again, and rows changed.

**Cause.** Only a map's own executor submitted its deposit.

**Fix.** Under a service, another executor does, or else the driver.

**Tests.** `clients/spark/ordeals service_outlives_executor`.
