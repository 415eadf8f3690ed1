# The records of released coflows

**Kept: pages of 32, in columns, in memory and on disk. A record takes 145 bytes of memory, where it took 420.**

A keeper holds a released coflow's last record for an hour, so that every call on its ID gets the same answer. It could hold 400,000. At 1,070 stages a second, six hosts refused all submissions after 375 s.
A thousand a second needs 3.6 million on each.

A record lay in memory twice, encoded: in the keeper, and in the store's catalog for the journal's next snapshot. Most of its bytes were the same as the last one's.

| Option | Outcome |
|---|---|
| A shorter retention when the keeper is full | Not built. It weakens a promise just when clients repeat most |
| Records on disk alone | Not built. The protocol does no I/O, so every vote on such an ID, and every recall and move, would need a new wait |
| Whole records compressed together | We estimated 70 bytes in each copy: every field that differs ends a match |
| The fields that differ in a row, and each distinct rest once | Kept: about 40 bytes. The rest is still the record's own encoding, so it keeps a later release's fields |

The newest 31 at most are stored one by one, as before, so older disks load unchanged. A page is stored before its records' own keys are erased, is never rewritten, and goes with its last record.
Each record still expires at its own time. Recalls and moves pass single records, and know nothing of pages. A page drops the hash of the log, which the release has deleted.

`max_records` rose to 4,000,000. Two things could have turned that into gigabytes. So a record counts as one for each 48 bytes that it packs to, and registers that are not released keep their old limit.

## Results

One real daemon, on busy cores, took 3.6 million coflows of no flows and released them, in 20 minutes.

| | |
|---|---|
| Its memory at 0.2, 1.0 and 3.6 million | 64, 174 and 532 MiB, with no higher peak |
| Its directory | 1 GiB, since the journal has two files with room to grow |
| The slowest round of 100 coflows | 0.8 s once, and otherwise under 0.2 s |
| A start after a kill | 20 s of CPU, and 502 MiB. All 3,600 sampled IDs answered as they had at their release |

That start decoded a record's rest twice for each record, and now does so twice for each page. We have not timed it again.

Six hosts on 16 Zen 3 cores ran 1,760 to 2,050 checked stages a second for 16 s with a retention of 4 s, in three runs. A [later run](fleet-targets.md) kept up 1,000 a second for 72 minutes.

At 1,000 a second the 262,144 tombstones last four minutes. A host that is down for over an hour then gets no proof for the flows that were released meanwhile, and keeps them until an operator releases them.
