# An outage of the user database was given as `source_forbidden`

**Found by** tests modelled on field reports.

**How it showed.** The directory service was down for 4 s. A source that its caller could read through a group was refused.

**Cause.** glibc hides the outage. `getgrouplist` gives a shorter list, and a later module's "not found" stands for the failed one. The unit test had faked an error that never comes.

**Fix.** `source/users.rs`. Before a user's absence from a group counts, each module of `/etc/nsswitch.conf` that has a server is called directly, and must answer. That also keeps an outage from opening a file that a group is shut out of.

To wait whenever the file's group is unknown would need no such call, but would make every refusal of a container's user take a minute.

**Cost.** Where a directory service is configured and never runs, such a source fails with `source_missing` after the host timeout, and is not refused at once.

**Test.** The script `group_outage_forbids_source.py`.
