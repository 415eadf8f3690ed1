# A host that was back from service stayed `silent`

**Found by** the tester who checked a recorded load.

**How it showed.** A drained host was stopped while its coflows completed. After its return, their `at_risk` went on calling it `silent`.

**Cause.** The answer to a share waits until the host's sources are checked, and the verdict had called off such a check. A first try to show this in the walk failed, and a trace of real daemons found it.

**Fix.** A share with a verdict is answered at once.

**Tests.** `serviced_host_stays_silent_in_at_risk`.
