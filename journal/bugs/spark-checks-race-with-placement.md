# Spark's checks depended on where a task ran

**Found by** CI, where `labels` failed: no worker's `list` showed the stage's coflow.

Its job has one reducer. Since every map of an RDD is kept before it is read, all of that reducer's input is in deposits on host 1.
If Spark puts it there, it pulls nothing, and its stage's coflow has no flow. Only the steward lists such a coflow, and that is the driver's host, which the check does not ask.
In twelve runs of that job, four had no flow, and only host 0 listed those. So the check had failed one run in three. The product was right.

The check now uses a job whose blocks are too small to be read from deposits, and waits for a saved flow.

Reading the other checks of CI for the same kind found these. None was seen to fail.

| Race | Fix |
|---|---|
| The driver's stop interrupted a trial of a quiet host, which then stayed for its lease. The checks allow less | The plugin lets its trials end |
| A stage's coflow was released if its verdict took over a second, and so failed with every flow saved | The plugin waits for the patience |
| A killed executor's successor could start while the next scenario restarts its daemon, and rightly fall back | The scenario waits for the successor |
| A host that ran few maps got no reducer, so nothing met its hung disk | No wait for locality |
| A stage's coflow opens before its readers are admitted only if Spark's event is on time | The driver says when readers wait, and the check waits for that |
| A pack could be shorter than the offset of its damage. Spark could delete a file as it was being looked at | Both are passed over |

**Left:** most ordeals require that nothing falls back at the default patience, so a machine that stalls for 5 s fails them.
