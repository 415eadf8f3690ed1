# Every Spark stage stalled for 60 s across a cut link

**Found by** tests of the clients.

**How it showed.** UDP between two workers was dropped, and each small query took over 60 s.

**Cause.** The steward heard both hosts, so neither was silent, and reads waited for `host_lost`. The host that was then shunned passed its trial, a flow to itself, so the next query paid again.

**Fix.** A coflow with a lossy link that saves nothing for the patience is [stalled](spark-job-hangs-when-two-daemons-die.md), and its reads fall back.

That left each stage that needs the link paying the patience, since the status names only one end. But the executor knows whose flows it lacked. `Links` has it take those hosts' blocks by stock shuffle until
a trial flow of 32 KiB from each has arrived. The same goes for its own host when a batch gets no answer: a daemon that is cut off, and has no outputs, is in no coflow that could call it silent.

**Cost.** After any stall, the senders that a read still lacked go by stock shuffle for up to 2 s. After a link is mended, one more stage does.

**Tests.** `clients/spark/ordeals workers_stay_cut_apart workers_are_cut_apart reader_is_cut_off`.
