# The example for lost hosts died when the host returned

**Found by** tests of the clients.

**How it showed.** A daemon restarted while `lost_hosts.py` ran its map again. The coflow completed, the reroute raised `decided`, and the job released a complete shuffle.

**Cause.** Neither the example nor the Python recipe in docs/lost-hosts.md expected `decided`.

**Fix.** Both go on to read, from the receivers as they were.

On a loaded machine that script then showed a second hole. The spare itself was reported in trouble, and all three recipes asked it to stand in for itself, which is refused. They now wait for it.

**Tests.** The scripts `lost_hosts_example_dies_when_host_returns.py`, and `lost_hosts_example_dies_when_spare_is_silent.py`.
