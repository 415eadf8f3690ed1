# Every Spark stage stalled for 60 s across a cut link

**Found by** the tester of the clients.

**How it showed.** UDP between two workers was dropped, and each small query took over 60 s.

**Cause.** The steward heard both hosts, so neither was silent, and reads waited for `host_lost`. The host that was then shunned passed its trial, a flow to itself, so the next query paid again.

**Fix.** A coflow with a lossy link that saves nothing for the patience is [stalled](spark-job-hangs-when-two-daemons-die.md), and its reads fall back.

**What is left.** Each stage that needs the link pays the patience. The status names only one end of it, so the plugin cannot remember the pair.

**Tests.** `clients/spark/ordeals workers_stay_cut_apart workers_are_cut_apart`.
