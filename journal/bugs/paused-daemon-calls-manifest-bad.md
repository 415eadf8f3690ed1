# A daemon that was paused during an upload called it a bad request

**Found by** tests of the clients.

**How it showed.** A daemon was stopped for 31 s while it took a sound manifest of 30 MB. It answered 400, "the body took over 30s to arrive", which no client repeats.

**Cause.** The upload's deadline counted the daemon's own pause.

**Fix.** It is on the `Awake` clock, on which a pause takes a second at most. A client that is slow itself gets `bad_request` as before.

**Cost.** An upload that waits for bytes wakes twice a second.

**Test.** The script `paused_daemon_calls_manifest_bad.py`. Without the fix it fails only if the socket is once empty after the pause, which is usual.
