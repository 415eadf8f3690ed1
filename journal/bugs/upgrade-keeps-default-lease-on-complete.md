# After the upgrade from 0.1.0, the default lease deleted complete coflows

**Found by** tests of the operator's tools.

**How it showed.** Where `limits.lease_ms` was not 600000, a complete coflow from 0.1.0 was released one lease after the upgrade, though nobody had chosen a lease for it.

**Cause.** Format 1 does not say who set a lease. The upgrade guessed that any but 600000 ms was the owner's choice.

**Fix.** No record of format 1 gets a lease for its complete state. Comparing with the configured lease would have been the same guess.

**Cost.** A complete coflow whose owner did choose a lease under 0.1.0 stays until it is released. A disk that 0.2.0 or 0.3.0 has already upgraded no longer shows the guess, and keeps it.

**Tests.** `tests/faults/wrong/upgrade_keeps_default_lease_on_complete.py`, and `stored::upgrades::no_lease_of_format_1_deletes_a_complete_coflow`.
