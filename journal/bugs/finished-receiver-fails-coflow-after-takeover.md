# A finished receiver that has died fails the coflow, if its steward changes

**Found by** the developer of members. **Not fixed.** The coflow fails with `host_lost`, and names the dead host. The same happens if the steward must ask the receivers for their
[summands](../../docs/verdicts.md#sums) again, as after a reroute of saved flows or a refetch with other bytes, and if one of its senders opens a source again. A client hears of the trouble first, and can reroute.

**Cause.** A verdict records the sum of each source and of each receiver. Only the receiver has the digests, and the steward that it told stores nothing.

Three fixes were worked out on paper, and none was built:

| Fix | Why not |
|---|---|
| Record each finished receiver's digests in the log | It is the cost of a [reading](open-early-reads-pass-control-budget.md) for every flow of every coflow that is not decided at once. The budget allows 7,000 a second for each Gbps |
| Record only its sum, and complete without the sources' sums | The dead host is the likeliest to come back empty. One changed source would then make all its flows `data_lost`, where an unchanged source must be enough. A clean failure is safer |
| Take the digests from the senders' acknowledgements | A sender keeps only a sum over all its receivers, and an acknowledgement does not show that the copy was accepted, or is still there |

**Tests.** `finished_receiver_fails_coflow_after_takeover.py`, which is expected to fail.
