# A daemon that was dead for the host timeout stayed out of its stage

**Found by** earlier tests of the Spark connector.

**How it showed.** Its blocks went by stock shuffle until the next stage.

**Cause.** A host that failed a coflow was both shunned, which a trial ends, and avoided for the rest of the stage.

**Fix.** A lost or draining host is only shunned.

**Tests.** `clients/spark/ordeals daemon_returns_after_host_timeout`.
