# A hold ended with its process's first thread

**Found by** the tester of field conditions.

**How it showed.** A client called `pthread_exit` in its first thread and worked on in another. Its lease deleted its flows.

**Cause.** `/proc/PID/stat` gives the first thread's state, which was that of a zombie.

**Fix.** A zombie has ended only if it has no other thread.

**Test.** `hold_ends_with_main_thread.py`.
