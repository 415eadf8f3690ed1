# Changing releases and keys without a stop

**Kept: postcard, with optional additions after the known bytes, and a range of versions in the handshake.**

## The problem

The upgrade to 0.2.0 began with stopping every daemon. Postcard stores fields by position, so any new field changed every message
that held it, and a message that did not decode was dropped with no trace: its call then waited for its timeout. The migration from
format 1 also decoded parts of old records with live types, so a new field in `Error` or `Slot` would have broken old disks unseen.

## Encodings

Each control message of one simulated rack (MTU 1500, four batches, 90,000 messages) was encoded in four ways. Times are from a busy machine.

| Encoding | Bytes a message | To encode, ns | An older reader |
|---|---|---|---|
| Postcard | 83 | 510 | Fails on a new field |
| MessagePack, structs as arrays | 121 | 850 | Could skip one |
| CBOR, fields by number | 145 | 770 | Skips it |
| CBOR, fields by name | 293 | 1,120 | Skips it |

Messages are under a tenth of all control bytes, so we estimate that the second and third would have added 0.03 to 0.05 points to the 0.9% of the worst case, and the last
0.15. Size did not decide it, though we had expected it to. Two other things did:

- A derived reader *drops* the fields that it skips. A keeper of the older release would then store, and a steward write back, a record
  without them, and two keepers would hold different values under one version. Keeping them needs a field for unknown bytes in any encoding.
- A manifest's digest is its postcard encoding, and the transport's frames have no room for tags. So there would have been two encodings.

Additions cost one byte in a coflow's record and nothing elsewhere. Their price is in the code: a new field cannot simply be put in its struct, and has to
be appended and read by hand.

## Why not encode for each peer's version

That was the first plan, since the handshake yields a version. But a message is encoded before there is a session, waits in a reliable
stream while its peer restarts as another release, and may be relayed by a third host. It would have had to be kept unencoded and cut into the stream
again. So messages describe themselves, and the agreed version serves to refuse a peer by name and to tell a sender what is worth sending. This release
has no use for the second, so the protocol is not yet told the version.

## Fields that must not be ignored

We considered a bit that marks an addition as vital, as in PNG's chunks. An older steward would have had to step down on meeting one, and an older
daemon to refuse its own disk, which ends the rollback at a moment that no one chose. A cluster-wide switch, as in Kafka, needs a second roll-out and a
rule for hosts that missed it. Reading in one release and writing in the next needs no code here and nothing of the operator. It makes such features wait a release.

## The test

There is no version 4 to test against, and a second build would add minutes to every CI run. So a daemon can play one, by adding to all that it sends and stores.
That shows that this release bears what the rules allow the next to do. It cannot show that the next keeps the rules, which is what `checks.rolling` with two programs is for.
Under that check, with one program, 434 coflows and 9,099 calls passed through twelve restarts with no promise broken.

## Two keys

Noise KK needs both static keys before the first message.

| Option | Why not, or why |
|---|---|
| Two public keys on a line of the host list | Two roll-outs of the list, which every host must take in full, and a new format for it |
| A hint in the `Hello` of which keys it uses | If both hosts are changing keys and their lists differ, the pair that works is in neither list. Getting there by hints lets unauthenticated bytes steer the choice |
| **Two private keys on the host** | The list and its roll-out stay as they were. The host that answers tries both of its own, and the one that starts repeats under both |

A peer with the other list costs one repeat of the first message. Because a first try may rightly fail, a peer is named only after four failures that span a second.
