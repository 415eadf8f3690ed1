# A pack on a full disk killed its Spark executor

**Found by** tests of the clients.

**How it showed.** A worker's Spark disk filled up after the maps had ended. Stock shuffle passed. With the plugin the executor exited, and its maps ran again, which can change the rows of a job whose maps are not deterministic.

**Cause.** Spark's `getFile` makes the file's subdirectory, and throws an `IOException` that Java does not see declared. The handler for a failed pack called it again to delete the files. That exception ended the thread, and Spark exits on any uncaught one.

**Fix.** Only writing a pack makes subdirectories. Deleting and reading compute the path. A runtime exception in the writer also counts as a failed pack.

**Cost.** None known.

**Test.** `clients/spark/ordeals pack_finds_disk_full`. Without the fix two tasks were lost with the executor, and four had fetch failures.
