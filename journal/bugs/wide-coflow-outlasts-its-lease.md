# A wide coflow's lease has no fixed bound

**Found by** reading, while [the roll call](old-roll-call-deletes-flows-under-reader.md) was mended. It is open.

**How it shows.** A complete coflow has a lease of 8 s, and nobody calls. One of its receivers restarts every 6 s, or dies every 30 s. After five minutes it still has its bytes. It lapses once the faults pause.

**Cause.** A receiver that restarts [may have forgotten a read](receiver-restart-shortens-lease.md), and one that is silent may be serving one. Each has the steward wait again.

**Why it stays.** Any fixed bound deletes the flows under the reader of a host whose fault came just before it. Saved data wins over space.

| Tried on paper | Why not |
|---|---|
| Receivers [serve no read by themselves](read-just-before-lapse-does-not-count.md) for the whole roll call, so that one round is enough | It bounds deaths only. And a reader that is cut off for a few seconds of that minute would lose flows that it now keeps |
| A receiver notes reads on its disk, so that a restart renews nothing | A restored disk has no note, and a host cannot tell that from a restart |

**Tests.** `lapses::a_lease_lapses_while_its_receivers_restart_in_turn` and `so_it_does_while_they_die_in_turn` are expected to fail.
