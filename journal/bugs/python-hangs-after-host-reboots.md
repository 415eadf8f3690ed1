# Python's `read` and `wait` hung after the daemon's machine rebooted

**Found by** tests of kernel assumptions.

**How it showed.** Both waited over TCP when the daemon's machine lost power. It was back 4 s later, and a minute on neither had returned.

**Cause.** The socket had no keepalive, and a call that waits sends nothing.

**Fix.** The client probes after 10 s of silence, and gives a connection up after 30 s with no acknowledgement. It also gives up connecting after 10 s, so the kernel's two minutes no longer overrun the patience. The Rust client's HTTP library probes by default.

**Test.** The script `python_hangs_after_host_reboots.py`.
