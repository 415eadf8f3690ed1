# After a mounted secret was updated, a tenant could send the host's key

**Found by** tests of the operator's tools.

**How it showed.** The key was a link under a tenant's root, laid out as Kubernetes does. After an update of the secret, the tenant read both private keys.

**Cause.** The private paths were resolved once, at the start.

**Fix.** `source/private.rs` compares each opened file with the inode that the key's and the configuration's paths have now, which also covers hard links and bind mounts. A secret's other versions, which no path names, are known by their directory and name.

**Cost.** Two more `stat` calls for each file that is opened.

**Tests.** The script `swapped_key_can_be_sent.py`, and `a_key_stays_private_when_its_link_leads_to_a_new_version`.
