# Dask changed periods, zones, masks and categories on their way through Arrow

**Found by** testers of the clients.

**How it showed.** Months came back as integers, categories of zoned times as naive UTC, local times in the first row's zone, and masked arrays unmasked. Beside a map of nulls, text became null and intervals changed.

**Cause.** Arrow inferred a type for each column on the way out, and pandas another on the way back, from the first piece's metadata. The checks knew only some kinds of change.

**Fix.** [Nothing is inferred](../exact-values-in-python.md#dask). A listed type travels as its raw array, and anything else as a pickle.

**Test.** `test_exact_frames.py`, `dask_turns_periods_into_integers`, `dask_drops_time_zone_of_categories`, `dask_moves_local_times_into_first_rows_zone` and `dask_changes_values_beside_map_of_nulls`.
