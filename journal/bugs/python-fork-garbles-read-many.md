# A forked child's exit garbled its parent's `read_many`

**Found by** the tester of the clients.

**How it showed.** Over TCP, with a lease, 18 of 20 flows had wrong bytes.

**Cause.** The flows were read back from a buffered file. The child shared its offset, and moved that in closing it.

**Fix.** Each piece is read at its own offset.

**Test.** `python/python_fork_garbles_read_many.py`.
