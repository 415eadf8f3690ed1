# A root that a reload added failed a sound file

**Found by** the tester of the fixes to roots. Our fix for swapped roots had caused it.

**How it showed.** A reload added a tenant whose root lay in a bind mount. The sender missed that root's first call, and an untouched file failed with `source_changed`, in 4 runs of 4.

**Cause.** The reload recorded the root as unseen, and nothing looked at it until the call. In a bind mount a first sight is dated now, and so after the call.

**Fix.** A reload looks at its roots, as a start does. That costs a short-lived thread. Our first version failed the reload if it got none, which `a_daemon_that_can_start_no_thread_still_does_everything` caught.

**Test.** `hangs/root_added_by_reload_fails_sound_file.py`.
