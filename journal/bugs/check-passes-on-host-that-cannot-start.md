# `check` passed on a host that could not start

**Found by** tests of the operator's tools, by hand.

**How it showed.** Before a first start, `check` passed although the UDP port or `api.listen` was taken, or `storage.dir` named one directory twice. And a reload accepted changes to `joins` and `hosts_file`, which the manual says need a restart.

**Cause.** The check bound the address with port 0, and directories were compared as they were written. The two keys were missing from the reload's list.

**Fix.** With no daemon and no files on its disks, the check binds the real ports. It resolves the directories' links. The reload refuses both keys.

**Test.** The script `check_passes_on_host_that_cannot_start.py`.
