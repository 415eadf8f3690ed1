# A lost copy with no source stayed in the queue

**Found** earlier, and excused in `checks/progress.py`. A test of the bytes gave it a script.

**Cause.** When the sender said that its source was gone, nothing told the transport to drop the part that had come.

**Fix.** The receiver drops and deletes it, and [lets the flow rest](lost-flows-freeze-receiver.md). A part whose sender is only silent stays. The excuse is gone.

**Test.** `lost_copy_stays_in_queue.py`.
