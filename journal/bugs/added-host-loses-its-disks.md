# An added host lost `storage.dir`

**Found by** tests of the operator's tools.

**How it showed.** The old hosts had two disks, and spelt `hosts_file` in full. The added one got `/var/lib/tagflow`, with no warning.

**Cause.** Any `hosts_file` but `hosts.txt` was taken for a host that runs in place, whose paths a new host must not share.

**Fix.** Only the path that `--in-place` writes means that. Directories within a host's own are passed on even then, and `init` warns of any that are not.

**Test.** The script `added_host_loses_its_disks.py`.
