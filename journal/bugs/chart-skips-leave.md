# A retired pod did not leave if the API server failed

**Found by** a reading of the stop hook.

**How it showed.** The server dropped one connection, the hook ended, and the pod's only copies went with it.

**Cause.** `curl` repeats only some failures, and only five times.

**Fix.** The hook asks until it has an answer. The tester of the operator's tools then found that a pod also stayed if its node was deleted or labelled as stable. Those count as retired now, as does a node that the DaemonSet no longer selects.

**Cost.** While the API server is down, a pod takes up to `leaveSeconds` to stop.

**Tests.** `retired_pod_takes_its_flows.py`, whose server now fails twice first.
