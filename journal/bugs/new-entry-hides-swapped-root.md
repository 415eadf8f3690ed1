# A new entry hid a swapped root

**Found by** reading.

**How it showed.** After a missed call, the root or a directory bound below it was swapped, and got a marker file. The coflow completed with the other directory's bytes.

**Cause.** Such a directory has the times of any busy one, and its parent says nothing: a root's is often busy, and a bound one is renamed elsewhere.

**Fix.** The daemon records each root's inode at its start, and dates a difference when it sees one. Below a root, any change of a bind mount's top directory counts.
To treat a root so too would fail most missed calls in a container, where each root is bound.

**Cost.** A sound file fails a missed call if its root was replaced earlier and the sender finds that only now, or if a bind mount between the root and it has gained an entry since.

**Left.** A root that is swapped before the call and back after it, and then gains an entry, is the recorded one.

**Tests.** `bytes/new_entry_hides_swapped_root.py`. `bytes/new_entry_hides_root_swapped_back.py` is expected to fail.
