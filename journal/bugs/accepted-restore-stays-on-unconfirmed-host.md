# `restore accept` did not bring back backups from a host's first seconds

**Found by** CI, in about one run of `checks.local` in six.

**How it showed.** Five hosts of six were restored from backups that were taken just after the founding. After `restore accept` on one of them, no host ever caught up.

**Cause.** That host's backup [still said that its disk was empty](power-cut-just-after-founding.md). A host passed on the operator's word only once the root had confirmed it, and the root needed the votes of the copies that waited for that word.

**Fix.** An accepted host passes the word on, confirmed or not. The checks now fail with the hosts' states and logs when one does not catch up, where they went on to the next long wait.

**Tests.** `one_acceptance_brings_back_backups_from_any_point_of_the_founding`. A first loop of 18 real runs showed nothing: any later vote syncs the record, so few hosts are hit, and the acceptance must be on one of those. A loop that chose such a host hung once in 24 runs.
