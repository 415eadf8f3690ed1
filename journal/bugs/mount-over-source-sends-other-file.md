# A mount over a source in its call's first second sent another file

**Found by** the sentinel's author, as a gap that was left, and then shown on real daemons.

**How it showed.** A sender was paused for a moment. An unbound file was submitted, and a folder with another file of its name was mounted over it. The coflow completed with that file.

**Cause.** A prompt opening heeded only unmounts. A mount is seen a little late, and a call is dated a little early, so heeding mounts would fail a task that mounts a volume and submits at once.

**Fix.** Mounts are heeded too. If one may have come after the call, the sentinel looks beneath it, through a copy of its parent. With no file of that name there, the call cannot have meant another.

**Cost.** Without `CAP_SYS_ADMIN`, or where one mount is stacked on another, only the times decide. A volume fails then if the daemon and its sentinel both first see it after its call. Of 200 submissions straight after `mount(2)`, on a busy machine, none failed with that right and none without.

**Test.** `mount_over_source_sends_other_file`.
