# Any user of a host could read a shuffle's rows

**Found by** the tester of the Python client.

**How it showed.** The user `nobody` read the files of every map of a Dask query that had a key.

**Cause.** The directory and the files had the default modes.

**Fix.** The directory has mode 0711, and each name in it has 128 random bits. Mode 0700 would have shut out a daemon that runs as another user with no capability, and callers with a token, which may send only what every user may read.

**Test.** `python/dask_rows_are_open_to_other_users.py`.
