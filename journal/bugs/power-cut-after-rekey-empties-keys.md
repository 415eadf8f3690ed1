# A power cut after `rekey` emptied every key file

**Found by** tests modelled on field reports.

**How it showed.** On XFS, after `rekey add` and a power cut, every `host.key` had 0 bytes and no host started.

**Cause.** An unsynced file was renamed over the key. Nothing else that `init` and `rekey` wrote was synced either, and `--replace` rewrote a configuration in place.

**Fix.** `config/files.rs` writes them all. It syncs the file and its directory, and replaces a file only by a rename. It follows a link, and keeps the owner.

**Cost.** `init` makes five syncs for each host.

**Test.** The script `power_cut_after_rekey_empties_keys.py`.
