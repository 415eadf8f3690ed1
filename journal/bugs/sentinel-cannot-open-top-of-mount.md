# The sentinel watched no mount whose top it could not list

**Found by** a tester of the sentinel, before its release.

**How it showed.** A sender's pause failed a sound file that was a bind mount itself, or whose disk's top directory had mode 0711.

**Cause.** The sentinel opened the top of each mount as a directory.

**Fix.** It opens a file too, and otherwise a root on that mount. An unbindable volume below a root stays unwatched: it cannot be copied, and a plain descriptor would block its `umount`.

**Tests.** `stopping/bind_of_one_file_fails_it`, `stopping/unlistable_disk_fails_sound_files`. `stopping/unbindable_volume_fails_sound_files` is expected to fail.
