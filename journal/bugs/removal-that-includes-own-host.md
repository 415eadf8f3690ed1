# Removing several hosts from one of them failed falsely

**Found by** the tester of tokens.

**How it showed.** All had left, but the command failed after 80 s, and blamed sound hosts.

**Cause.** Its own host was dismissed before it had heard the other answers.

**Fix.** The command removes its own host last. A dismissed host refuses proposals at once, with the true cause.

**Tests.** `removal_that_includes_own_host_fails.py`.
