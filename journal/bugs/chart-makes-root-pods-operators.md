# Under the chart, every root pod was an operator

**Found by** the tester of tokens.

**How it showed.** A root container that left out its token read and released another tenant's coflow, and made a join token.

**Cause.** The daemon trusted the user on its socket, and a container chooses its own. Another user for the daemon would not have helped.

**Fix.** With `api.contained`, which the chart sets, a caller from outside the daemon's PID namespace has no user. The kernel gives such a peer the process ID 0. `kubectl exec` runs inside, so operators need no second socket.

**Cost.** Applications under the chart need a tenant's token.

**Tests.** `chart_makes_root_application_an_operator.py`.
