# `run` blamed a task for the death of its daemon

**Found by** the tester of the Python client.

**How it showed.** With `attempts=1`, `run` raised `UnreachableError` after 30 s.

**Cause.** An error of `write` counted as one of the task, and came only after the whole patience.

**Fix.** Under `run`, a map waits 3 s for a daemon that is away, and is then run again without counting. `run` gives up once that has gone on for 90 s with no map written.

**Test.** `python/exchange_run_blames_task_for_lost_host.py` and `test_an_exchange_gives_each_row_once`.
