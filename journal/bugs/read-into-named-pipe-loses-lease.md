# `tagflow read -o FIFO` lost its lease

**Found by** tests of the later fixes. The consumer opened the pipe after the lease had run out, and got no bytes.

**Cause.** The command blocks in `open` until a named pipe has a reader, and held the lease only once it had read a flow.

**Fix.** It holds the lease by the first flow that it wants before it opens its output.

**Cost.** A read every 40 ms while it waits.

**Test.** `read_into_named_pipe_loses_lease.py`.
