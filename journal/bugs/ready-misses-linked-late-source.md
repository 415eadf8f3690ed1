# `/ready` missed late sources behind links

**Found by** tests of the bytes that readers get.

**How it showed.** Nine late sources were links in one directory, and their targets appeared elsewhere. After `/ready` the coflow still waited for about two minutes.

**Cause.** Where more than eight wait in a directory, they are tried only if it has changed, even in a round that `/ready` asked for.

**Fix.** Such a round tries every source.

**Tests.** The script `ready_misses_linked_late_source.py`, and `many_late_sources_are_tried_only_when_their_directory_changes`.
