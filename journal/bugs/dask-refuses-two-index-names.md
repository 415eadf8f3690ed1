# Dask refused inputs whose indexes had different names

**Found by** a tester of the clients.

**How it showed.** A join or a median after `dd.concat` failed with "some lack".

**Cause.** An index travelled as a column under its name.

**Fix.** Levels travel by their place, and keep a name only if all maps agree on it.

**Test.** `dask_refuses_inputs_with_two_index_names`.
