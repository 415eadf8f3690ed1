# A call that waited for its steward had older bytes sent

**Found by** a tester, on real daemons. It is older than 0.8.0.

**How it showed.** A batch named an unsynced file while its steward was paused. The file's disk lost power and was mounted again. The call gave 200, and the coflow completed with the older bytes, or with none.

**Cause.** A call was dated when a steward took it. Its waits at the front, in a socket, through a takeover and behind other work counted for nothing, so the opening seemed prompt, and the mount older than the call.

**Fix.** A call is dated once, when the daemon has read its headers. Every try carries that reading of the steady clock, and the log keeps it. A steward dates nothing. If the date is of another era, as when the front has just booted, the front is told to ask again, and by then the two have heard each other.
Each share with sources has the date too. Without it, a sender that restarted during the wait took the call for one of its own boot, and trusted files in memory unasked.

| Option | Why not |
|---|---|
| Send the call's age with each try | It leaves out the time in a paused steward's socket |
| Admit a call of another era with no date | Its sound sources would fail, for one round trip saved |

**Cost.** About 11 bytes for each call and each part that names sources. A call that waits or uploads for over a second now needs [the proof](../lost-pages.md), so its unbound sources fail on file systems that have none.
Under stops, kills, pauses and cuts of 4 s on ext4, XFS, Btrfs and tmpfs, none of 2,090 sound coflows failed before, and none of 2,089 after (one run each).

**What it misses.** The time before the daemon reads the request, as when the called host is itself paused. A client's repeat of a call that had no effect is a new call. Both are before the call for [A8](../../docs/guarantees.md#assumptions).

**Tests.** `delayed_call_sends_older_bytes`, and in Rust `a_call_that_waits_for_its_steward_is_dated_by_its_front` and the two after it.
