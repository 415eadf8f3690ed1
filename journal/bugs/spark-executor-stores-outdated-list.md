# A Spark executor could read by a list of outputs from before a change

**Found by** reading. Spark stores the driver's answer without a look at its epoch, so one that was under way can outlast the clearing of the lists.

**How it showed.** The test puts the old list back itself, since no pause can be aimed between those two steps. Dropped outputs fail a fetch, but their empty blocks are never fetched. So a job whose rows had moved to such a partition gave none of its 60,000.

**Cause.** The driver admitted a reader for whatever list it had. Besides, a task could locate its blocks in one list and be admitted with the next.

**Fix.** An admission names the outputs that had been replaced by the latest change. An executor whose list has one fetches it again. A task is admitted with the very list that its blocks are from.

**Cost.** The task that fetches a list locates its blocks twice.

**Test.** `clients/spark/ordeals list_comes_late`.
