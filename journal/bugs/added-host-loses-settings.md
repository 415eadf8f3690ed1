# An added host lacked edited roots and link settings

**Found by** tests of the operator's tools.

**How it showed.** `roots`, `link.gbps` and `link.datagram_bytes` had been edited in `cluster/`. The same `init` gave a new host the first day's values.

**Cause.** The flags, with their defaults, were applied after the old host's settings.

**Fix.** The old host's settings come last, and `init` warns of each flag that they override. Two `--tenant` flags of one name are now joined, where the second was dropped.

**Cost.** To give new hosts another rate or other roots, edit their files.

**Tests.** The script `added_host_loses_settings.py`, and `added_hosts_confine_tenants_as_the_old_ones_do`.
