# Records that must stay, and records that must not

## Changing what is stored

Adding one variant in the middle of `Key` passed every test, and the daemons then answered `not_found`
for a complete coflow: postcard stores positions, and a record that did not decode was skipped.

| Option | Why not, or what it costs |
|---|---|
| A tagged encoding, such as protobuf or CBOR | Changes every stored byte once, makes each of 400,000 released records larger, and a manifest's digest is its encoding |
| A list of optional extras at the end of each record | A coflow's record lies in the middle of a keeper's slot, and is sent as well as stored |
| A new key for a new shape, with a conversion at start | One frozen copy of the old type for each release. Chosen |

None of the options was built but the last. The marker file's version had to rise as well, since 0.1.0
would open the new disk and drop what it did not know. The checked-in disks are 23 KB.

## Leases

`init` writes `lease_ms = 600000` into every configuration, so that key cannot show that an operator
chose anything. Hence a second key for complete coflows. Format 1 does not say who set a lease either,
so exactly 600,000 ms is read as the default. An owner that asked for just that keeps its bytes longer.

A streaming reader was invisible to the protocol, which hears only of the read's start. Renewing at each
load from the disk fails for a slow reader, as several loads are read ahead. Telling the engine of each
start and end costs two messages a read, and is forgotten if the host recovers its disk. So a read that
lasts 20 ms makes a call that is never answered, and is abandoned when the read ends.

## Calls that admit nothing

With `max_coflows` at 20, 200 refused submissions left 1,200 registers on six keepers, and these caused
the next refusals. IDs dated 23 hours ahead could not expire at all.

| Option | Why not, or what it costs |
|---|---|
| Expire empty registers sooner | Expiry raises the low-water mark, which would refuse every older ID that is still on its way |
| One floor for all unknown IDs | Every first ballot would be refused, which adds a round trip to each admission |
| A read-only query before a term | Covers lookups and not refusals, whose promises are made while the members are asked |
| Withdraw a term that never wrote | One message to each keeper, and none on the path of an admitted coflow. Chosen |

A copy on which only withdrawn terms were promised is the same as one whose requests were lost, so the
register's argument is unchanged. Two things are not safe, and were found on paper:

- Dropping a promise because its steward has gone. It may have written to a minority first.
- Answering `not_found` from promises that are older than the call. Such a call starts a new term.

A steward that crashes between its promises and its withdrawal still leaves a copy to expire.

## Cut links

With only traffic from host 5 to host 4 lost, each took the other for dead and took over its coflows,
and calls ran out their 20 s. Asking the other keepers before a takeover would stop that duel. It would
not help a front or a member that cannot reach the steward, and each would need a rule of its own. A
detour in the link serves every role, and also hosts that do not yet list each other. Its price is that
a cut no longer looks like silence, so senders count the time on a detour to fail flows that cross it.
A relayed datagram is sealed hop by hop, since the two ends may have no session. That rests on hosts
trusting each other, as any of them may be a coflow's steward anyway.

## Racks

At most two of six keepers are in a rack. One to a rack, where there are six racks, would survive a rack
and a host. But among three racks of 40 and one of a single host, that host would keep every coflow.

Naming racks is a change of the host list, so the quorum under both lists finds the registers that were
placed before. Removing many hosts with no rack names is still refused: a coflow may have had four of its
keepers among them, and nothing shows which coflows did.
