# Under Dask, a column with `None` became nullable, and a filter dropped its rows

**Found by** a tester, in the [fix for large integers](dask-rounds-large-integers.md). No release had it.

**How it showed.** A column of integers was `None` throughout one partition. After a shuffle, `v != 3` kept 340 rows on stock Dask and 240 with the plug-in. There was no fault.

**Cause.** That fix took any null among integers as a sign of a nullable type. Nulls also come from columns of objects, which Dask turns into `float64`. `NaN != 3` is true, but `<NA> != 3` drops the row.

**Fix.** A column is read as nullable only if some piece's own metadata names a nullable integer type. `int64[pyarrow]` now stays that, too.

**What is left.** The tester's comparison of 66 mixes of types now differs from stock Dask only where plain and nullable integers meet. There Dask's type follows the order of arrival, and ours is the exact one.
An index of such a mix is still rounded as on stock Dask. `Int32` followed by larger `int64` values raised `ArrowInvalid` for the tester, as stock Dask did for the other order.

**Tests.** `test_nulls_from_objects_become_nan`, and a third case of `test_large_integers_keep_their_digits_beside_nulls`.
