# The status had no `at_risk` just after a holder was destroyed

**Found by** the tester of the record.

**How it showed.** An operator who went by the status, as the manual says, destroyed the second holder too.

**Cause.** A status asked nobody, and trusted old reports for up to 7 s.

**Fix.** The status of a complete coflow with two copies asks every holder, and counts only those that have spoken since.

**Cost.** One message to and from each holder for such a status, and up to 2 s if one has just died.

**Tests.** `destroyed_holder_is_not_at_risk` and `waited_status_hides_destroyed_holder`. The tester of the gate wrote the second, since the first fix covered only a plain status.
