# The plugin's hashes of objects missed changed rows

**Found by** two testers.

**How it showed.** An unkept map ran again, and up to a tenth of the rows were lost and as many doubled, with no error. What had changed was a field outside a case class's constructor,
a class for another of the same short name, null for an empty array, a field that was set after the row was handed on, or a value in a Python closure.

**Cause.** The hashes looked at what they took an object to consist of, and did so before it was written.

**Fix.** [The serialized rows are compared](../spark-written-rows.md), from the map's file.

**Tests.** `clients/spark/ordeals hidden_changes_stop_job`, and `ObjectCheck` and `TallyCheck` in `clients/spark/check`.
