# Dask's fallback dropped some rows and repeated others

**Found by** the tester of the Python client.

**How it showed.** A query had a random step, and a shuffle after it fell back, because a daemon was away for 8 s or a store was full. Of 60,000 rows about 8,000 were missing and as many came twice, with no error. A query on scattered data was cancelled instead. It was also known that a query failed if a daemon stayed away after its first read.

**Cause.** The fallback started the shuffle again. Dask had dropped the inputs of its maps, so earlier steps ran again while other results of their first run stayed in use. The guard, that no partition had been read, looked only at the one shuffle.

**Fix.** The plug-in has no task run again. Each worker keeps the files of its maps until the run ends, and after a failure readers fetch their pieces from those, over the connections of Dask. The scheduler notes whose attempt at each map counts before that attempt is sent, so both transports give the same rows, and one run may use both. So the fallback also serves after a read.

We considered sending the files through the P2P shuffle of Dask. That would have needed a second barrier, and would not have served after a read.

**Cost.** Each map makes one more call to the scheduler. After a fallback each partition asks every worker that ran a map, and the coflow keeps its bytes until the run ends.

**Test.** The three scripts `python/dask_fallback_*.py`, `test_readers_go_on_without_a_daemon_that_stays_away`, and `test_exactly_once.py`.
