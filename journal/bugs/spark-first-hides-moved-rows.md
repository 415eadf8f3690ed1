# A `first()` during a `toLocalIterator` switched off the guard on moved rows

**Found by** the tester of the engines' connectors.

**How it showed.** Half of an RDD with random keys was read by an iterator, an executor was lost, and the application called `first()`. The iterator then ended with about 4,000 of 60,000 rows missing and as many doubled.

**Cause.** `Readers` kept one series of partial jobs for each shuffle, and took any job that repeated a partition for the start of a new one. The iterator's later jobs joined that, which had no old results.

**Fix.** It keeps every series, by kind of action, and a job answers for each one that it could be going on with. A call site cannot name the kind, as Scala's iterator starts each job from wherever it is used. The classes of Spark's closures in the job do.

Forgetting the old series once a job had failed was not enough: that job may belong to a second iterator, and the first would then go on. So of the series that had come equally far, the newest is forgotten.

**Cost.** Once a shuffle's rows have changed, an iterator or a `take` that was abandoned before that stops later ones of its kind on that shuffle, until the RDD is built again. The error says so.

**Test.** `clients/spark/ordeals actions_overlap`.
