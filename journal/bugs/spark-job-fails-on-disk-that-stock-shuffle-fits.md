# A Spark job that fitted its disks on stock shuffle ran out of space

**Found by** tests of the Spark connector.

**How it showed.** Daemons shared disks of 240 MB with Spark. A stage that read 100 MB a host and wrote as much failed four times with "No space left on device".

**Cause.** Saved flows stay until the stage's coflow is released, and the daemon's reserve is smaller than what the stage goes on to write.

**What failed.** The first fix only released the stage's coflows when a task found the disk full, and sent that host's blocks by stock shuffle. The job still failed four times, with the later attempts on stock shuffle. The likely reason is that a failed attempt leaves spill files, or moves its task to a host that has another's output; that was not traced. So the failure itself must be avoided.

**Fix.** `Room` on each executor has three steps. A read uses Tagflow only if Spark's directories keep twice the host's saved bytes free. If less is free than is saved, which is checked every 20 ms, the driver releases the running stages' coflows, they go on without that host, and its packs are deleted. A task that still finds the disk full does the same before Spark hears of its failure. None of this applies while the daemon has always had more free space than Spark, since it then stores elsewhere. Only what the host has saved since the executor was last idle counts: at first all of it did, so other tenants' old flows would have kept Spark off Tagflow for good.

**What is left.** A stage's output cannot be known beforehand. One that writes all that is free, which is at least as much as the host has saved, before a release can take effect still loses a task. I shortened the check from a second, and that cannot help one that takes its space in a single call.
Only keeping no flow on a disk that Spark uses would, which turns Tagflow off on most hosts. After a lost task the running stages leave Tagflow on every host, or each of its four attempts could fail on another. So the job passes, with the right rows. `shared_disk_fills_at_once` requires that, and is expected to lose the task.

**Why that has no other fix.** Whatever a host has saved, a task that needs all but a byte less than that of the disk fits on stock shuffle and not here. Its write goes straight to the kernel, so the plugin hears nothing before it fails.
To free each flow as it is read would pass this script, whose task reads first, and not one that takes its space before it reads. Tagflow has no such call, and it was not built.

**Cost.** On a shared disk, a host takes by Tagflow at most a third of the space that is free when a stage starts. The rest goes by stock shuffle.

**Tests.** `clients/spark/ordeals disk_is_shared shared_disk_fills_later`. Without the fix the first job failed, and the second lost two tasks.
