# A restarted sender refused a sound file

**Found by** a full CI, in which the `kill down` case of `wrong/power_cut_changes_unsynced_source.py` gave `source_changed` once. The script printed no message, and now does.

**How it showed.** That case did not fail again in over 1,300 tries on three cores, most with daemons paused at random. `cut old` did, in 3 of 24 runs of eight tries each.

**Causes.** The first is the one that was seen. The others were found by reading, and neither is known to be the CI's.

1. A sender took a call for older than its own start until the steward had answered its greeting, and so refused a file from an earlier mount.
2. A share's wait was measured by the clock reading of the datagram that completed it. If that one had been overtaken by over 25 ms, as after a slow handshake or a detour, the share seemed to come from the future. Its call then counted as older than any file.
3. The record of the mounts was saved in the background. A daemon that was killed first left the next to date a mount after its files.

**Fixes.** A call whose date is after the sender's start counts as heard. A datagram that fills a gap takes the later reading of those that waited for it. The record is saved before the daemon serves, which costs a start one sync. `cut old` then passed 480 tries under the same pauses.

**Wrong guesses.** That a listing of `/sys/fs/ext4` skips entries while others mount: none did in 877,184. That the steward dates a call by the start of its pass: it does not.

**Tests.** `a_sender_that_is_slow_to_greet_still_knows_which_calls_followed_its_start` and `an_overtaken_datagram_does_not_date_the_messages_that_waited_for_it`. The third has none.
