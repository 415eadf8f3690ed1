# An `Exchange` wrote its maps into another user's directory

**Found by** a reading of the code.

**How it showed.** In a root that all may write, one user made the directory of another's shuffle first, and could then list and read its maps.

**Cause.** The name follows from the coflow's ID, which shows on any other host of the shuffle. A directory that was already there was taken for the writer's own.

**Fix.** A writer refuses a link, and a directory with another owner than its own files get. Those can differ from its user, as on NFS.

**Cost.** The other user can still make the write fail.

**Tests.** `exchange_writes_into_anothers_directory.py`.
