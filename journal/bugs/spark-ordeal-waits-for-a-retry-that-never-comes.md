# A Spark ordeal waited for a stage retry that never came

**Found by** CI, where `executor_dies_out_of_order` failed once with "waited 120 s for the release". The test was wrong, and the product was right.

**How it showed.** The ordeal holds a task inside a flow, kills another host's executor, and waits for the coflow of the failed stage attempt to be released. In one round no fetch failed, so the attempt went on.
It came again in 1 of 13 such rounds on a loaded machine, and that run kept Spark's event log.

**Cause.** The harness killed the executor first, and then deleted its map outputs, one file after another. Spark ran the executor's two tasks again within a millisecond, and they ended well
in 100 ms, although that executor had held 545 of their maps. Its host's daemon was alive, and the pack was among 2,500 maps' files that the harness had only begun to delete.
To send files that outlive their executor is right. The files pile up from round to round, which is why the first round passed.

Two more ways to the same wait were found by reading:

- The victim may be an executor that has only just replaced another. Some had 2 maps of 1,000, so its tasks need not want any of them. It may also have had no task.
- A task that is run again may itself be held at the gate, before it reaches the lost blocks.

**Fix.** `kill_executors` stops the executor, moves its outputs away, and only then kills it. The ordeal kills only once the victim has read a partition in which one of its own maps has rows, so a task that
needs a lost block must run again. A round in which that does not happen has no fault, like one in which no flow overtakes. Each round waits for the last victim's successor, so that it gets maps.
The gate holds no second attempt of a task. The limits, the rows and what is required of the job are as before.

**The same mistake elsewhere.** `executor_is_lost` in `clients/spark/check` requires a retry after the same call, and is mended with it. The other ordeals wait for nothing that a fault only may cause,
or try several times and then skip.

**Test.** Twelve rounds of the new ordeal had eleven kills, and passed. With [the fix that it guards](spark-rows-counted-twice-after-daemon-dies.md) taken out of `Read.fetch`, two runs of two failed,
with 2,549,550 and 2,549,585 rows for 2,500,000.
