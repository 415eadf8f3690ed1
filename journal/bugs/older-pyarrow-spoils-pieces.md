# An older PyArrow ended the writer, or changed values

**Found by** a tester of the clients, and then by the seeded test.

**How it showed.** A map of dictionaries ended the process up to PyArrow 25. Sparse unions came back with other values up to 24.

**Cause.** Faults of Arrow, and only the newest version was tested.

**Fix.** A validity buffer is given only if it has a null. [The list of types](../exact-values-in-python.md#the-types-that-a-piece-can-have) depends on the version, and the package needs 18.

**Test.** `test_exact_tables.py`, which CI also runs on PyArrow 18.
