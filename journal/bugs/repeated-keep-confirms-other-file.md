# A repeated `keep` confirmed a file that it had never read

**Found by** the tester of the clients.

**How it showed.** A task kept a file, ran again, and kept other bytes under the same name and batch. The call succeeded with the first bytes, and the task deleted the second.

**Cause.** A batch of files is known by its paths, so the second call passed for a repeat.

**Fix.** Before it answers, the host compares each file that is still there with the digest that was saved, and gives `conflict` if they differ. It does so for every call, since a host that has restarted cannot tell at once which are repeats.

**Cost.** One more read of each file, as a rule from the page cache.

**Test.** `python/repeated_keep_confirms_file_that_it_never_read.py`.
