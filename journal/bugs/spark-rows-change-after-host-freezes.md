# A host that froze for 15 s changed a Spark job's rows

**Found by** design work, which had listed it as a known cost, and shown by tests of the Spark connector.

**How it showed.** A job salted its rows with a random key. One host froze for 15 s after the first reducers had ended, and the job succeeded with about 4,400 of 60,000 rows lost and 4,500 doubled. Stock shuffle gave every row once.

**Cause.** The plugin gave a silent host up after `spark.tagflow.lostAfter`, 8 s by default. Its maps ran again with other keys, and Spark kept the reducers that had ended. Nothing tells a frozen host from a dead one, and Spark does not know that such a map is not deterministic.

**Fix.** `lostAfter` is off by default, so only Spark's own timeouts give a host up. A silent host is still shunned after the patience, and stock shuffle waits for it as it would without the plugin.

**Cost.** A job that needs a host which is really lost waits a minute or two, as on stock shuffle, where it waited about 11 s. The switch stays for jobs whose maps are deterministic.

**Tests.** `clients/spark/ordeals host_freezes`, which had 5,244 rows twice without the fix. The scenarios of `lost.py` now set `lostAfter=8s`.
