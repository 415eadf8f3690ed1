# Python's renewal threads piled up, and then held no lease

**Found by** tests of the client fixes. ed52638f brought it, and no release has it.

**How it showed.** Reading 8,000 small coflows with `read_many`, 362 a second, left 3,628 threads. A stream beside them was renewed every 18 s, and lost its lease at a restart.

**Cause.** A thread slept for 5 ms times the number of renewals, and kept its own in that number while it slept. So finished reads lengthened every later sleep.

**Fix.** A finished read's thread stays for one fixed pause of 40 ms. Only reads that outlast a pause count towards the process's limit, and the sleep for that limit keeps none alive.
The original script, with 4,000 coflows at about 400 a second, then had at most 52 and 60 threads in two runs, 17 of them its own. It has no cost.

**Rejected.** One thread for the process: a call to a hung daemon, or for a flow that is being fetched again, would hold up every other coflow's renewal.

**Test.** `test_finished_reads_keep_no_threads_and_slow_no_renewal`. It stops the clock, since the original script passes by chance on a machine too busy for 200 reads a second.
