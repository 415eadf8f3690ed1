# Calls that keep files held memory outside every budget

**Found by** a tester of the API, as a lead. Its script then showed a second case.

**How it showed.** One call with four million short paths took 1,401 MiB before it was refused. A client that read no answers could have any number of calls hold their paths and answers.

**Cause.** A path was weighed as a string, though it becomes a flow. Once the engine had the batch, nothing was charged at all.

**Fix.** A path weighs as much as a flow, and the first call takes 44 MiB. A call then holds a share of the budget for bodies until its answer has left. It is refused with `unavailable` before it has any effect if that does not fit.

**Cost.** A process can have about 42 MB of such calls at once, or 250,000 short paths. No call counts for over 32 MiB, so that the largest still fits, and one with 300,000 long paths takes more than that.

**Test.** `kept_paths_pass_memory_limit.py`.
