# Dask rounded nullable integers after a piece of objects

**Found by** the tester of the last fixes.

**How it showed.** A column of nullable integers over 2^53 was all `None`, as objects, in its first partition. A shuffle rounded it to floats in 20 runs of 20, and stock Dask in 3.

**Cause.** The first piece names the types, and our repair of those knew only plain integers.

**Fix.** It takes objects too, again only if some piece has nullable integers. It costs nothing. No tester has tried it.

**Test.** `dask_rounds_integers_after_object_nulls.py`.
