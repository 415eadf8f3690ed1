# `restore accept` failed if the keys had been replaced since the backup

**Found by** the tester of the operator's tools.

**How it showed.** Every read answered `unavailable`, and the reload asked for a key file that the manual had deleted.

**Cause.** A reload refused any key file without the key that the chain has, and the restored chain had the old one.

**Fix.** It refuses only a file that takes that key away from the running host.

**Tests.** `restore_accept_is_refused_after_rekey.py`.
