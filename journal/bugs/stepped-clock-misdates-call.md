# A clock that steps during a sender's pause lets a half-written file complete

**Found by** tests of the fixes to sources.

**How it showed.** While a sender was paused, the steward's clock stepped 5 s ahead, a closed file was submitted, and a rewrite began and stalled. The coflow completed with 1 MiB of each version. So it did with a steward that was 35 s ahead, and a pause of 38 s.

**Cause.** [The call's date](restarted-sender-sends-half-written-source.md) is turned into the sender's time by way of the logical clock. The datagrams that a woken sender reads first are as old as its pause, so they hide as much of the steward's lead.

At first I weighed these, and built none:

| Way | Why not |
|---|---|
| Date a call no later than the start of the sender's pause | Any pause would fail a file that was written during it and left open, with every clock right |
| Compute the date again when the opening ends | Nothing shows that a fresh datagram has come by then, and a lead over 30 s is never learnt |
| Hold back a file that has a writer until the steward says that its call is still unanswered | It needs no clock and no file times, so it would also end [the dirty map](dirty-map-hides-write-on-disk.md). It takes a new pair of messages, and fails any file that is left open if its sender is a second late |

**Tried.** A build in which a sender trusts no date from before its lead last rose by over 100 ms. With right clocks that costs nothing. The script passed, but the bytes were still mixed with a step of 3 s (two runs of two), and with `--wild`:
a lead that is less than the datagram's age never shows. It mended the script and not the bug, so I dropped it. Asking the steward has [a cost that was then seen](dirty-map-hides-write-on-disk.md).

**Fix.** Calls are no longer dated. The sender [asks the steward](append-hides-overwrite-of-open-file.md), which is the third way above, and that entry has the cost. Arrival times from the kernel would have mended
the step, but not a lead of over 30 s.

**Test.** The script `stepped_clock_misdates_call.py`.
