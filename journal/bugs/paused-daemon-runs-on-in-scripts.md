# A daemon that a fault script had paused could still receive a flow

**Found by** a run of the fault scripts on a starved machine.

**How it showed.** A coflow completed with the bytes of its call, though its receiver was paused and its file had been rewritten. The script expected a failure.

**Cause.** One thread takes a SIGSTOP, and the others run until that one is scheduled. We first guessed that the flow had lain in the paused socket, but none did in 32 tries. Starving only the receiver's first thread showed it in 3 of 4 runs.

**Fix.** The rig waits until the daemon has stopped.

**Test.** `bytes/unsent_source_completes_with_later_bytes.py`.
