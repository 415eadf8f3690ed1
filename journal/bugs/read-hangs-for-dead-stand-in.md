# A read never ended, if the flow's stand-in had died and its receiver restarted before the seal

**Found by** tests of the core. It came with [the fix for finished senders](finished-sender-fails-coflow.md).

**How it showed.** The flow was saved and had been read. A second read had no answer in 200 s, and the status showed no trouble.

**Cause.** The copy on the disk may be the former sender's, so it waited for the stand-in's word. The receiver ignored the news that the stand-in was lost, as that used to fail the coflow. But a sender whose flows are all saved no longer does.

**Fix.** A copy that fits a recorded reading is served, since the coflow can complete with no other. The readers of any other get `host_lost` once the stand-in is lost, and can read it after the seal.

**Test.** `a_read_ends_though_the_stand_in_is_dead_and_the_receiver_has_restarted`.
