# The connectors' checks failed on starved cores

**Found by** a developer, who ran three of Spark's checks on four busy cores, and the Python tests on one.

| Test | Cause | Fix |
|---|---|---|
| Spark's `daemons_restart`, in 1 run of 18 | Slow maps were all kept before the reducers began, so the transfer that it awaited never came. The other scenarios that act in mid-transfer had the same race | A job that ends before its fault is checked, and run again, up to eight times |
| The tests after `test_a_killed_worker_changes_no_row`, in 3 runs of 3 | Dask closes a worker for good if it is down 15 s after it left, and it had then just been killed again | The tests turn that off |
| `test_a_dask_query_gives_each_row_once`, in 1 of 3 | The daemon was killed before any shuffle began, so none used Tagflow | The fault also waits for the first coflow |
| `test_a_hold_outlasts_a_restart_and_ends_with_its_read_or_process`, in 2 of 3 | The reader's Python took longer to start than the lease of 1 s | The coflow is made once it has started |

None was a fault of the product. The Python tests then passed on one core.

A reviewer found two more races by reading. `earlier_shuffle_must_agree` lost no executor if one host ran every map, so its maps now wait for a second executor. `driver_dies` needed a transfer at its first try, and now runs its job again like the others.

The reviewer also found four retries looser than the checks that they replaced, since each retried on its own assertion. These now fail at once, and each was seen to, with the fault put in from the harness:

| Check | Fails if |
|---|---|
| `labels` | `top` lists the coflow, and no host shows its label |
| `priorities` | The coflow is queued with another priority |
| `strangers_and_cancellation` | The job succeeds, with a task that ended after the cancel |
| `metrics_and_verdicts` | There is no coflow, and some remote bytes came from no deposit |
