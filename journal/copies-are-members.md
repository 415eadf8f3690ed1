# A copy is a member under a ticket of its own

## The problem

A flow had one copy, which only its receiver served. A receiver that died after the verdict left a status of `complete` with no trouble, and a reroute was refused. A drain waited for every
owner to release. So no machine could really leave, and no source could go. A second copy, a repair, a move and a read at another host all need the same two things: a saved flow must be a
source, and every host must agree on who holds it.

## The mechanism

The unit is a *lot*: all the flows of one receiver. The verdict already records each lot's sum, so a copy of a whole lot is proved by 16 bytes that the register has anyway.

A copy is an ordinary member on another host, under a ticket that differs from the coflow's only in its time. It is told the coflow's verdict. After the verdict, a new holder is therefore just a receiver that has lost all its
flows, and that case was already written and tested: room, digests, damage, old disks, readers, leases and restarts. The member gained one job, to offer its saved flows to another. `docs/copies.md` has the five invariants.

| Use | Is |
|---|---|
| A second copy | A copy that the verdict waits for |
| A repair | A request for flows that goes to other holders before the senders, or a new copy |
| A move, or a reroute after the verdict | A new copy, and then the dropping of the old holder |
| A read at another host | A *loan*: a copy of some flows that nothing lists, and that ends with the read. Each flow is proved by its stamp |

## What else was considered

None of these was built.

| Option | Why not |
|---|---|
| Senders send each flow twice | It gives no repair and no move, so saved flows would have to be sources anyway. Two receivers could also get two versions of a source that changes |
| A holder takes the flows into its own member, under the coflow's ticket | A member has one sum, one allowance and one verdict on its room. Each would be needed per lot, in the code with the most cases. A repair would also have the old coflow's rank, and go before every running stage |
| A new role with its own state, and a table of digests for each lot | It is cleaner to read, and repeats about 3,000 lines: damage, disks that return, room, readers and leases |
| A child coflow with its own register | Two registers cannot change together, so a verdict or a release would need a protocol between them |
| Copy a lot only once its receiver has all of it | A hot receiver would use its downlink and then its uplink, which doubles the stage. Flows are passed on as they are saved instead, and the sums are compared at the end |
| Holders as entries in the log | The log would grow with every repair, and could no longer end at the verdict. The list in the record takes about 20 bytes for each copy, as much as the lot's sum |
| Have the steward keep a view of each loan | The holder that dies is often the steward too. A host that asks by ordinary calls finds the next steward as fast as a client does |
| Stream a remote read from the link to the client | The transport delivers pieces in any order, and only to a store. A loan costs a write and a sync, and needs no second path |
| Show a silent holder among `troubles` | The documented loop reroutes until there is no trouble, and would never end on a complete coflow |

## Wrong guesses

- A host that refused a copy was passed over for 4 s. With growing pauses between tries, the same few hosts were then asked for ever, and one with room never was. Those that have failed now go last.
- An order to supply flows took a former copy off the shelf, as a receiver's orders do. Nothing then ended its member. Such an order now only reads.
- A holder asked after a copy by its ticket alone. If it had crashed before its record was synced, it never learnt of the expiry. The inquiry now carries the coflow's ID.
- A relieved receiver still took its senders' late offers, and kept those bytes until the release.
- A copy waited 10 s for room, as a receiver does. A receiver has no stand-in and a copy has many, so before the verdict it now waits only for a few round trips.
- A loan that was over its quota kept the wanted flow, which fitted the disk, and gave up the others. Each renewal then began its wait for room again, so its reader was never told. What fits now depends on the quota too.

The simulator found all of these. On busy real daemons, a read then took 3.4 s across a kill. A new steward waited its own second for a dead holder, after the reader had waited for the old steward.
A loan now goes to the other holder as soon as the first has missed two repeats.

## Reading ahead

The store bypasses the page cache, and a supply read each burst by itself, two at a time. The table has shares of a 10 Gbps link, from one run each on a busy machine. The two figures are for flows of 16 MB and 64 kB.
The disk wrote 0.92 GB/s and read 1.4 GB/s alone. So where all hosts share it, a repair can reach about 44% and a remote read 32%, if reads and writes do not overlap.

| Storage | Change | Remote read | Repair | Move |
|---|---|---|---|---|
| tmpfs | None | 98%, 96% | 100%, 98% | 98%, 94% |
| One disk for all | None | 23%, 26% | 20%, 27% | 20%, 27% |
| One disk for all | Four blocks of 2 MiB ahead, and eight bursts at a time | 38%, 37% | 56%, 57% | 50%, 54% |
| A disk for the holder alone | The same | 68%, 71% | 100%, 103% | 78%, 66% |
| A disk for the holder alone | Eight blocks ahead | 66%, 74% | 100%, 99% | 94%, 74% |

The blocks and the eight bursts were not measured apart. A repair's clock starts at its first byte, which is how it passes 100%.

Small flows go 64 to a source, and reading ahead began again at each. It now runs on into the next source. On a quiet machine, remote reads of 64 kB flows then filled 94 and 92%, and moves 93 and 94%.
That disk was faster, and the change was not measured alone. Remote reads of 16 MB flows filled 62 and 56%, and the disk read nearly twice their bytes.

## The scan, and reads in little room

The scan is a thread of the daemon that reads like a client, so the protocol gained nothing for it. Driving it from the control plane would have let the simulator cover it, but that reads a flow whole, and cannot pace one of 10 GB.

A loan that is short of room deletes what its read has had. Cutting a read into several loans looked simpler, but the reading host does not know the flows' sizes. The first version stalled: the loan kept the room of deleted flows, and only
new room was dealt out to those that waited.

A read whose copy is moved opens a loan for the rest. Putting off the deletion would have let one slow client keep a host from leaving.

## What is left

| Part | Plan | Where |
|---|---|---|
| Long-lived coflows | A lot becomes a receiver's flows in a range of batches, whose sum is chosen in the log when that range is saved. Copies, moves and loans then wait for that sum and not for the verdict | `holders/plan.rs`, `holdings.rs` |
| Splitting a lot | A lot goes whole to one host, which needs room for all of it. Ranges of batches would split it too | `holders/placement.rs` |
