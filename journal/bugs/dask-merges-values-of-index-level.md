# Dask merged an index level's values that compare equal

**Found by** a model that tested the change to exact values, before its release.

**How it showed.** Two inputs had a `MultiIndex` with the same instants in UTC and in Tokyo's zone. Tokyo's 05:00 came back as 20:00 in UTC. `True` beside 1 became 1.

**Cause.** `MultiIndex.from_arrays` keeps one of the values that compare equal. The earlier code had refused such a level for its types.

**Fix.** No `MultiIndex` can have both, so the query fails and names the level, as stock Dask fails.

**Test.** `test_a_level_keeps_values_of_two_types_or_refuses_them`.
