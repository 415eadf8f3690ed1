# A coflow with every flow saved waited 32 s for a check

**Found by** tests of the stewards' fixes, as a suspicion: 15 to 22 s under repeated restarts. The protocol's tests showed it.

**Cause.** The pause before senders check again doubles each time. A receiver that restarted just after a check had forgotten it, and waited out the next pause.

**Fix.** A member's restart begins the pauses afresh. Most checks now also [outlast a restart](finished-sender-fails-after-receiver-restart.md).

**Cost.** Sources may be read a few more times after each restart, while their offers wait behind other coflows.

**Tests.** `a_restart_ends_the_long_pause_between_checks`.
