# A new entry hid a swapped root

**Found by** reading.

**How it showed.** After a missed call, the root or a directory bound below it was swapped, and got a marker file. The coflow completed with the other directory's bytes.

**Cause.** Such a directory has the times of any busy one, and its parent says nothing: a root's is often busy, and a bound one is renamed elsewhere.

**Fix.** The daemon records each root's inode at its start, and dates a difference when it sees one. Below a root, any change of a bind mount's top directory counts.
To treat a root so too would fail most missed calls in a container, where each root is bound.

A root that is swapped before the call and back after it is the recorded one. So a root is now also judged as the directories below it are: it is refused if both it and its parent have changed since the call. One that is a mount point cannot be renamed, and is exempt.

**Cost.** A sound file fails a missed call if a bind mount between the root and it has gained an entry since, or if both its root and that one's parent have. The checks' roots were given quiet parents.

**Left.** The same swap and return of a directory above the root, or of one that is bound as the root. Its times are those of any busy directory, and no daemon ran to see more. The same rule would refuse it, and with it every missed call under a busy `/tmp` or in a new container. We chose not to.

**Test.** `bytes/missed_call_sends_other_directory.py`.
