# After the upgrade from 0.4.0, a repeated submission was `bad_manifest`

**Found by** the tester of the operator's tools.

**How it showed.** The coflow's sender had been removed under the old release.

**Cause.** The front refused a number that the chain had never had.

**Fix.** In an upgraded cluster it leaves any number that a host list could have had to the steward, which refuses only new work.

**Tests.** `upgraded_repeat_is_bad_manifest.py`.
