# `init --replace` and `rekey` dropped ACLs

**Found by** work on the operator's tools, from an earlier suspicion.

**How it showed.** A host's key and configuration were root's, and an ACL let the daemon's user read them. After `init --replace` that user could not, and the files' group could.

**Cause.** A file is replaced by a new one with the same owner and mode. With an ACL, the mode's group bits are only a mask.

**Fix.** The new file gets the old one's ACL, as `tagflow read -o` already gave it.

**Test.** `tests/faults/stopping/replace_drops_acls.py`.
