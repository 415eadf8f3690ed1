# One way onto Spark's list of outputs

## The problem

The guard on changed rows reasons about Spark's list of a shuffle's outputs. Testers found that executors read another list, that outputs came onto it by a second way, and that the guard's memory ended before the shuffle did.
Each was a wrong answer or a job that failed for ever, after one ordinary fault.

## The rules

- **An output is listed only in an empty place, and only if it is not outdated** by a rollback or a change of its input. A task's end and a migration both pass `Outputs.enter`.
  Every drop passes Spark's epoch, so an executor's copy of the list is never of another version in a later stage attempt.
- **What has read a shuffle is remembered for as long as its dependency lives**, in a `History`.
- **An admission holds for the list that the executor had**, and is asked for again whenever it fetches another.
- **An adaptive plan has read the count of rows, and which partitions are empty.**
- **One test says that an output is kept.** It spares the output, lets its executor go, and stops Spark from starting the map again.

| Question | Option | Outcome |
|---|---|---|
| A second output for a listed map | List it, clear the serialized list and pass an epoch | Not built. The rows would change under running readers, and a job with random keys would be stopped for nothing |
| | **Refuse it** | Chosen. Spark already expects that an output may be missing at the end of a stage |
| A plan as a reader | Stop its jobs at any change | Not built. Every SQL query has a plan, so a host that died while readers waited for deposits would fail any sum of doubles, though no task had read it |
| | Stop them if one map's count changes | Not built. Maps that all run again trade rows, and the total stays |
| | **Stop them if the total changes after the shuffle was first whole** | Chosen. Sizes only decide how the work is split. The rules that change an answer look at the count |

A wrong first step: refusing second outputs alone would have let a straggler from before a barrier stage's rollback keep its place, where Spark replaces it. So a rollback outdates every earlier task.

## The cost

A query is stopped if it loses an unkept map whose count of rows varies, such as a partial limit for `rank()` with ties, even before a task has read it. A cleaned shuffle whose maps give other rows stops the same jobs as one that was lost.
The driver keeps each map's tally until the dependency is collected.

## Later

Spark's executor can store an answer with the old list after it has heard of the new epoch. So [an admission now names the outputs that no list may have](bugs/spark-executor-stores-outdated-list.md).
