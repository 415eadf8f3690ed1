# The list of coflows counted an unfinished flow twice after a restart

**Found by** tests of the core, whose checker saw an entry with no tenant and more bytes than the whole coflow had, in 3 runs of 12.

**Cause.** Until a steward speaks, the list adds up the copies on the disk. An unfinished spare shares its bytes with its flow, and both were counted. That is from reading: we did not rerun the checker.

**Fix.** The list leaves such spares out, as the quota always did. Two whole copies of a flow still count twice, since the disk has both.

**Test.** `an_unfinished_flow_and_its_spare_are_listed_once_before_a_steward_speaks`.
