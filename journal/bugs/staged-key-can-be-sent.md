# A new key could be sent before its rename

**Found by** work on sources, from an earlier suspicion.

**How it showed.** With the host's key under a root, a source could name `host.new`. A rekey writes the private keys there before its rename, and one that crashes leaves them there.

**Cause.** Only the key's own name and inode were private.

**Fix.** So is the name under which a replacement is staged. An old key that is opened just before the rename cannot be sent, since each read looks the name up again and finds another inode.

**Test.** `a_new_key_is_private_before_its_rename`.
