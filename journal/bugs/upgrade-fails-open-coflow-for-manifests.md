# After an upgrade, manifests from 0.3.0 failed a small open coflow

**Found by** further tests of leases and limits.

**How it showed.** 0.3.0 had admitted 100 MiB of compressed manifests, and an open coflow of 200 flows. After a rolling upgrade, that coflow's next batch was refused for 60 s, and it failed with `overloaded`.

**Cause.** The [earlier fix](upgrade-fails-open-coflow-for-memory.md) spared old coflows the members' new limit, and not the steward's.

**Fix.** The record of a coflow that this release opens says so, in an addition that 0.3.0 copies. Only such a coflow's batches are refused for the memory of manifests.
Not counting old manifests at all was the other choice, but a host would then take 96 MiB on top of them.

**Cost.** Five bytes in the record of a coflow that is submitted open. Old open coflows can grow as far as under 0.3.0. While old manifests fill the limit, new coflows of over 1 KiB are told to repeat.

**Test.** `limits::a_coflow_that_was_opened_before_the_limit_on_manifests_is_not_held_to_it`.
