# An early read gave `unavailable` under a short call timeout

**Found by** work on sources, from a suspicion.

**How it showed.** In the protocol's tests, with `call_timeout_ms` at 2 s and a link of 100 Mbit/s, a read that followed 3,000 others gave `unavailable` with every host up.

**Cause.** A steward paces the writes of readings, and could hold one for 4 s.

**Fix.** At first it held one for at most half the call timeout, which let many early reads take more of a slow link. It now [tells a call that it is queued](open-early-reads-pass-control-budget.md) that often.

**Test.** `a_paced_read_is_answered_within_a_short_call_timeout`.
