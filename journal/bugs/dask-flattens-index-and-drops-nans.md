# Dask flattened an index of one level, and took some NaNs for nulls

**Found by** the tester of the fixes to the clients, as two leads.

**How it showed.** The key `(1,)` came as `1`. `Decimal("NaN")` and `nan+1j` came as the null of another map's type.

**Cause.** The reader inferred the kind of index from its count of levels. And pandas' `isna` is true of those NaNs.

**Fix.** Each map says whether it has a `MultiIndex`. Only None, `NA`, `NaT` and a float's NaN are nulls, which still become the null of the column's common type, as in pandas.

**Tests.** `test_an_index_of_one_level_keeps_its_tuples` and `test_a_decimal_or_complex_nan_is_no_null`.
