# A tenant could send a file by a hard link, or past an NFSv4 denial

**Found by** a reading of the manual, which admitted both.

**How it showed.** A token with roots was sent another user's private file, which had been linked into its root.

**Cause.** Such a token is judged by the path alone, and without `fs.protected_hardlinks` anyone can make the link. An NFSv4 list can deny a user whom the mode allows.

**Fix.** Unless the daemon sees that setting on, such a token's private file with several links must lie in a directory that only its owner can write. An NFSv4 denial of any named user or group counts against all but the owner, since only the server knows whom a name means.

**Cost.** Some sound files are refused, with the cause for a link. A file that the caller does not own takes one more `getxattr` for each part of its path.

**Tests.** `planted_hard_link_is_sent.py`. The list's parser has a unit test, with bytes laid out from memory of RFC 7530. No NFS server was run.
