# A long Spark stage never returned to Tagflow

**Found by** tests of the clients. The third cause was found by its fixer, in the code.

**How it showed.** A worker's daemon was dead for 12 s, and its blocks went by stock shuffle for the rest of the stage. If it stayed dead and the coflow failed while every task computed, all blocks did. Rows were right.

| Cause | Fix | Test in `clients/spark/ordeals` |
|---|---|---|
| The driver tried a shunned host again only after a stage had asked for a coflow. | It does while any stage that has asked is running. | `daemon_returns_in_long_stage` |
| A failed coflow saves nothing, so it counted as stalled. No read was sent to it, so none was refused, and only a refusal asked for a successor. | The stall's reason says that it failed, and the next read asks for the successor. The stall is kept, since it also frees reads whose daemon has not heard the verdict. | `coflow_fails_while_tasks_compute` |
| Executors learned of each other's daemons only when they joined a stage, so one that was absent then stayed unused. | The driver tells them all when a daemon returns. | `daemon_starts_in_long_stage` |

**Cost.** A trial coflow every few seconds for each shunned host while a stage runs, and one message to every executor for each executor whose daemon returns.

**Unchanged.** A stage that could not open a coflow stays on stock shuffle, and a host that a read blamed for a failed coflow stays out of that stage, as the manual says.

**A wrong result.** `daemon_starts_in_long_stage` first seemed to pass without the fix. That run had been started from the fixed tree's directory, whose harness Python imported first.
