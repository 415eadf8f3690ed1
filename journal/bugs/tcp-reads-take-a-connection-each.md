# Each read over TCP takes a connection, even where no lease needs that

**Found by** tests of the fixes to sources.

**How it showed.** Small reads were 2.4 times as slow, and left 9,776 ports in TIME_WAIT. Twenty reads take twenty connections, and one with 0.3.0.

**Cause.** [The fix that holds a TCP reader's lease](lease-lapses-under-tcp-reader.md) closes after every read. Only a lease that someone chose can delete saved flows, so only that needs it.

**Fix.** The steward tells a receiver whether any lease deletes the flows, as an addition to whichever message brings the owner's key. A host that is not told closes as before.

| A lapse would | The connection | The hold |
|---|---|---|
| Delete flows | Closes | Until the client closes |
| Only fail the coflow | Stays | Until the client's next call, or it closes |
| Do nothing, or the read was refused | Stays | None |

| Way | Why not |
|---|---|
| Keep the connection if the length is this host's default | An owner can choose that very length, and hosts' defaults can differ. Saved flows could again be deleted under a reader |
| Ask the steward | A round trip for each read |
| Say it in every `Join` | It lengthens nearly all of them, and no host can serve a read without the key |
| Close before the verdict too | Early reads would still use up ports |
| Keep and hold every connection | An idle pool would keep for ever the bytes that their owner asked to expire |

**Cost.** One to three bytes for each receiver. An idle connection whose last call was an early read keeps an undecided coflow from failing by the default lease.
Under a lease that someone chose, each read still takes a connection.

**Tests.** The script `tcp_reads_take_a_connection_each.py`, which now also reads before the verdict and is refused, and `leases::a_reader_learns_what_a_lapse_would_do_from_every_steward`.
