# A later steward can make a missed call younger (open)

**Found by** reading.

**How it shows.** A sender misses a call. Every host then restarts with a logical clock that is behind the old one, as when the one fast clock has been put right. The call seems that much younger, and a write in that time after it is sent.

**Cause.** A later steward has only the log's date, which is on the logical clock, and no host stores that clock.

**Considered, and not built.**

| Idea | Why not |
|---|---|
| Never let the clock start below a stored reading | The time that the hosts were down is still unknown, so the age is still too low |
| Log the steward's own wall clock | It may be the fast one. A slow one would fail sound files at each takeover |
| Refuse if the steward has started since the call | It is sound, but fails every missed call whose steward restarts, as in a roll-out, with no clock wrong |
| Refuse only if no host that it has heard from has run since the call | The one to try. Datagrams would have to say for how long their clock has been unbroken, which 0.5.0's do not |

**Test,** expected to fail: `a_later_steward_does_not_make_a_missed_call_younger`, in Rust.
