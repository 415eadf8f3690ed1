# A paused executor was given up on a host whose daemon was cut off

**Found by** the tester of the Spark connector.

**How it showed.** With `lostAfter=8s`, one job found that only the daemon was at fault. In the next, a pause of 20 s got the executor killed.

**Cause.** A closed inquiry was forgotten once no coflow called the host silent, and none names a host that is shunned.

**Fix.** It stays closed for as long as the host is shunned, which is until a trial flow arrives.

**Tests.** `clients/spark/ordeals executor_pauses_with_daemon_cut_off`.
