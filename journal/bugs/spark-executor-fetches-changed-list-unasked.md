# A Spark executor could read a changed shuffle unasked

**Found by** a tester, as two leads from the code.

**How it showed.** A task had read half of a shuffle, while another job ran its lost maps again. Its executor forgot its lists of outputs, as Spark has it do when any task misses one. The task then read the new rows.

**Cause.** An executor asked for admission again only in a new epoch, and had heard of none. Besides, a rerun whose tally never came counted as unchanged.

**Fix.** An admission holds for the very list that the executor had. Readers wait for a rerun's tally, and after a minute it counts as changed.

**Tests.** `clients/spark/ordeals list_is_fetched_again`, and `TallyCheck`.
