# Hosts that go back

## The problem

A register survives voters that forget, as long as one of each quorum remembers. That counts within a generation. A generation that has ended is remembered only by its own voters' seals, and every cluster that grew from one host has
a generation of one. Whatever took that disk back brought the generation back too: a backup, a snapshot, a flipped bit, a second disk, a `founder` file. Only copied files were noticed, and even they voted on issued IDs.

## One state, three signs

A host is *behind* if it has any sign of a later move. It then answers no vote, recall or move. After a restart no voter is sure until all have answered it, so one such host stops the whole generation.

| Sign | Alternatives |
|---|---|
| Damage that has cost the journal a synced change counts as a copy | To log it was the bug |
| A `witness` file outside the store has the sum of all groups' generations | The journal's own count would show every rollback. But with several disks a record is synced to only one, so an ordinary start without that disk would pass for a restore. The epoch has the same fault, and changes with every transient host |
| The newest voters call the oldest hosts, for as long as the cluster runs | The first three hosts that were no founders used to call, for an hour. Those may be restored too, and an old chain knows them |

A call has no session, since the two hosts share no key. Its tag is a hash of the cluster's ID, which is never sent in the clear, so only one who has had a host list can stop a host with it, and only where the root has up to four voters.
A receipt signed by the called host would be stronger, but callers would have to store it, and a new key would void it.

The witness also tells a machine that has been renumbered from a clone of its volume. Volume IDs would not: a clone has the same UUID, and device numbers change at a reboot.

## An accepted restore

If all of the root's voters go back, the chain gets a second branch, and the longer one used to win.

| Option | Why not |
|---|---|
| Only check that a snapshot extends the chain | Built, and not enough. Just after the restore the old branch does extend it, and word of a generation comes by itself too |
| The epoch jumps ahead | One lone founder that is accepted by mistake would then overturn its whole cluster |
| A new cluster ID, or a new field | 0.5.0 drops the field, and its hosts would be locked out after their upgrade |
| **The root records the restore as an expired token, and handshakes compare that** | Chosen |

The handshake first grew by 24 bytes, which took the idle traffic to dead hosts over its limit. It is now 4 to 6 without a restore.
Until that record is chosen, restored hosts take word of a move only from a voter. A transient host may have outlasted every host that had the moved records.
The cost is that hosts on the old branch do not follow by themselves. To let them would need an epoch that goes back in a running daemon.

## Stored plainly

Format 5 has a change of its own for a restore, and a list of them in the snapshot. Entries never change, so the chain still takes an older entry's token for a restore when it applies it. So it does with a snapshot's tokens, and with an acceptance that the root had yet to record.
Dates and epochs stay as they were, so witness files and handshakes still compare. The token used to count against the limit of 256. Hosts that apply one entry under different releases can thus differ in which revoked token they have dropped, which admits nobody either way.

The witness had a *tripwire*: a file that 0.5.0 happened to delete, to show that it had run since and might have restored a backup without recording that. No release goes back now, so there was nothing to store, and the witness always counts.
To ignore older witness files once would have missed a snapshot that is put back just before the upgrade. The cost falls on a cluster that went back from 0.6.0 to 0.5.0 and was restored there: its hosts can wait at the upgrade, and ask for `restore accept`. 159 lines of the product were added, and 173 deleted.

## What is left

Let every voter of an old generation be put back as a whole machine, and let no datagram of the later voters reach them. Each then has the same bits and gets the same datagrams as after a power cut at the time of the images.
Its clock can be the same too, if that power cut was long. So a rule that refuses here also refuses after every power cut, until an operator comes, and a wait of any length is beaten by a longer cut. The same holds for founders that are
installed afresh within the hour behind a cut, beside a first start. They stop at the first call. A VM's generation ID would tell some of these apart, and is not read.
