# The chart lost flows, or did not start, in ordinary use

**Found by** the testers of field conditions and of the operator's tools, and a reader of the manual.

**How it showed.** See the table.

**Cause.** No test ran the chart's scripts.

**Fix.**

| What happened | Now |
|---|---|
| A scale-down stopped pods with their only copies | A hook asks the API server whether the pod will return, and leaves if not. To leave at every stop would have made each upgrade move all flows |
| A roll-out took the next voter before the last had caught up | Readiness needs `handovers_left` to be 0 |
| The store left 7% of a node's disk, where a kubelet evicts | It leaves 20% |
| A node without its disk joined as a new host | A mark on the node shows that it had a volume |
| The first pod had no seeds | It runs with `[join]` from the start |
| Rack files with a byte-order mark or a Windows line end were misread | The daemon reads the file |
| The example of a tenant stopped every pod | It is a list of tables |

**Cost.** The pods get a service account that may read nodes and their StatefulSet, and the image has `jq`. A node's removal waits for its flows to move. No kubelet has run the hook: its test has a stand-in for the API server.

**Tests.** The scripts in `tests/faults/chart`, and `packaging/helm/check`.
