# Sources that wait for saved flows took three times what they count for

**Found by** a tester of load, for sources that are opened at once. Those that wait were worse.

**How it showed.** Each took 5.7 to 7 kB on its host, and counts for 1.9. At the limit of 300,000 that is 2 GB.

**Cause.** Each source had a task with all the state of its questions: 1,928 bytes for its gathering, 976 and 1,272 for two waits within that, an inquiry, and a call in the engine.

**Fix.** A source needs a seat before it has any of that. There are as many seats as places for sources' calls, in the same portions, and one that only waits gives its seat up after 5 s if it is wanted. Without a seat it takes 3.1 kB, of which a late file takes 2.1 too.

| Considered | Why not |
|---|---|
| Count such a source for 7 kB | It counts until its release, so a host could have a quarter as many, though they take that only until they are open |
| Few seats | Sources would wait for a turn at sizes that are common |

**Cost.** Past 25,000 waiting sources, or a tenant's portion of those, one can start 5 s late for each further 25,000. That was already so for flows that are saved on the same host, and is new for the others.

**Left.** The last kilobyte, and up to 100 MB for the seats. So `kept_source_takes_more_than_it_counts_for.py`, whose 10,000 sources all have seats, still fails.

**Test.** `waiting_kept_sources_take_little_memory.py`, which needs a quiet machine.
