# Recovery from a damaged journal deleted intact flows

**Found by** tests of the store. The documents already knew of it.

**How it showed.** One bit flipped early in a receiver's journal. After the restart a complete flow, whose segment was whole, gave `data_lost`, and its bytes were gone.

**Cause.** Recovery took whatever the journal lacked, and a scan could not find, for free space. The scan could not find much:

- it went from header to header, and a punch took headers with it, so it stopped at the first hole;
- it dropped a frame if any one piece failed its checksum, as a punched piece does;
- frames that a compaction wrote listed no pieces.

**Fix.** Segments now describe themselves for as long as they exist.

- A punch walks the headers. A frame with a live byte keeps its header and table, and a run of dead frames becomes one void frame (`punch.rs`). If that header cannot be written, as on a full Btrfs disk, each keeps its own.
- A scan checks piece by piece (`scan.rs`).
- A frame of moved bytes lists them at the end of its data, where 0.3.0 does not look (`moved.rs`). Recovery makes the moves that the journal lacks. For that, a compaction
  records its segment's end after its moves, and not before.
- A start *doubts* its journal if any copy is corrupt, there is none, or a disk is missing or has returned. The discards between the frames may then be lost too, and two versions of a flow
  could be joined. So each version that the index does not take as it is also becomes a spare, for the verdict's sum to judge (`tails.rs`).
- What a doubting start cannot account for is kept, by a marker file that is synced before the new journal. That covers the holes and moved frames of 0.3.0, which nothing can read without their journal.
- A new store writes its journal before it takes a byte, so that segments with no journal always mean a loss.

| Option | Against it |
|---|---|
| Search past a hole for a header | A tenant's bytes could pass for one |
| Keep every header | A run of small dead frames could then not be punched, and a full disk would free nothing |
| Write the journal twice | No help when it is absent or lags |
| Hold by a journal entry | A new kind, which 0.3.0 would refuse. A file also goes along with `segment-*`, and an operator can remove it |
| Never trust the journal, and so need no doubt | Every power cut would keep its torn bytes for good |

**Cost.** A punch reads one block for each frame before its last hole, and writes one for each run of dead frames. A frame that is partly in use keeps up to two more blocks. A moved extent takes about 40 bytes more,
so a segment's waste now leaves out 80 bytes for each: tiny flows would else be compacted without end. A new store's start takes one more sync. The format stays 3.

**Left.** An empty flow has no bytes that keep a frame, so without a journal it needs its source. The void header is not synced before the punch. If a power cut parts them on a disk without `O_DIRECT`, and the
journal is then lost too, what follows is kept and cannot be read.

**Tests.** `tests/faults/wrong/damaged_journal_deletes_flows.py`, and `crates/store/tests/store/journals.rs`, which also has the compacted form and the hold.
