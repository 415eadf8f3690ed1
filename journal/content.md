# Knowing sources and saved flows by their bytes

## The problem

0.1.0 knew a flow by its file's inode, length and modification time. 0.2.0 added the status-change time, a read lease, inotify, and
CRC-32C wherever those fell short. Aimed tests then found that both halves were wrong in kind.

- **A CRC is linear.** Two files of pages that each end in their own CRC-32C have the same CRC in every block. Mixed bytes ended
  `complete`, and other bytes were served after the verdict.
- **Times are evidence in neither direction.** A store through a map on tmpfs moves none, and a touch, a link or an overflow of the
  inotify queue failed a coflow whose bytes were the same.
- **Doubt was acted on at once.** One failed read deleted the only copy.

The fix had to leave the usual source alone. It is closed, often milliseconds old, and may be a large file of which each flow takes a
little. It must be read once, and at 25 Gbps the daemon has about 1.9 CPU-s/GB for everything.

## The digest

Pieces arrive out of order, on several threads, and are cut wherever a datagram ends. CPU-s/GB on 62 kB pieces in the cache, on a
busy Zen 5, as the best of nine:

| Candidate | Cost | Joins at any byte |
|---|---|---|
| CRC-32C, for scale | 0.025 | Yes |
| POLYVAL, `polyval` 0.7 | 0.27 | Yes |
| GMAC, `aws-lc-rs`, with and without AVX-512 | 0.06, 0.17 | Yes |
| BLAKE3 | 0.26 | At 1 KiB |
| XXH3-128, `xxhash-rust`, which picks SSE2 when it is compiled | 0.06 | No |
| **XXH3-128, `twox-hash`, AVX2 chosen at run time, blocks of 4 KiB** | **0.039** | At blocks |
| The same with blocks of 512 B, 1, 2 and 16 KiB | 0.090, 0.061, 0.048, 0.035 | |

I expected to choose a polynomial hash. It would have slotted in beside the CRC, with a value for each extent and nothing to do after a
crash. But it costs four to seven times as much without AVX-512. So blocks are hashed and added, and a block that a cut runs through
waits in memory for its other part. The price is that a flow which spans a restart must be read back. That one operation then also served
for old disk formats, for the cap on waiting blocks, and for testing a copy after a read error.

In a profile of two daemons moving 25 Gbps over loopback to tmpfs, on a machine with a load of 25, hashing is 1.7 to 2.1% of their CPU time,
and joining cut blocks 0.35%. That was 0.5% while a join touched the whole block. The CRC stays: it guards each extent, and clients check bytes with it.

Spark's plugin hashes what it hands out, in case it must go on from stock shuffle. In the JVM, CRC-32C took 0.03 s/GB, two XXH64 0.13 to 0.21,
Murmur3-128 0.21 to 0.24, and SHA-256 0.63. It uses Murmur3, and [only for long blocks](spark-speed.md#the-hash-after-all).

## Who compares

| Option | Why not, or why |
|---|---|
| Digest every source first | Reads everything twice. 256 MiB at 10 Gbps takes 331 to 371 ms so, against 225 |
| The sender digests what it sends, and compares on a doubt | Work for each byte at both ends, and its memory goes in a restart, so receivers are needed anyway |
| On a doubt, send the flow again from the start | Breaks resuming, and receivers that have finished keep the other version |
| A control message says which digest to expect | The bytes can outlive the record of it, and then pass for sound |
| **The digest is in the stamp, and is stored with the bytes** | Chosen. A copy on disk says by itself what it must be checked against |

So the lease, the times and inotify now decide one thing only: whether the check can be skipped. The three kinds of stamp made from
times, the checksums of blocks and the sender's vetting are gone. A touch in mid-flow makes that 256 MiB take 351 to 378 ms, where it used to fail.

Order still matters. The file is watched before its times are taken, and those before the lease. A later check takes the lease before it reads
the events, because a close is queued before the writer stops counting. Watches fire once, so a busy writer cannot fill the queue.

Three things were not obvious.

- **A check can be overtaken.** It reads the old front, the writer passes it, and it reads the new back. That is just what the receiver ends
  up with, so the digests agree on a mixture. A check counts only if no writer came during it, or a second pass agrees.
- **Bytes that nobody has cannot be compared.** A source that is rewritten with the same length before any of it is sent goes as the new version.
  Where flows take ranges of one file, that could join two versions across flows. So a doubt spreads to the sources with the same path.
- **Receivers must agree too.** The steward's tally of stamps used to fail the coflow when it differed. Now it waits, and has the senders check again.

## After the verdict

The verdict's one sum for each receiver would have been enough for safety. But a receiver that lost its disk could then serve nothing until every
sender was back, where times had let each sender vouch alone. So acknowledgements carry the digest, 16 bytes a flow, and the sender stores their sum.
That left a sender that had itself lost its disk unable to vouch, so the sums [moved into the register](source-sums.md).

A replacement is stored under the flow's next copy number, so the store needed no notion of two copies, on one disk or several.

"Saved" turned out not to be enough for a replacement. In soak seed 4133 a copy from a sender that could not vouch had been proved, in memory only. A read error set it aside, its
changed source was saved beside it, and the host crashed before it had rejected that. After the restart neither had a proof, and the later one deleted the right one.
No crash is needed: when the verdict's sum fails, all unproven flows are fetched again, the right ones too.

| Option | Why not, or why |
|---|---|
| Store the proof | Leaves the case with no crash, and a crash before that record is synced |
| The earlier copy always stays | A source that is put right could never be served |
| **Both stay until the sum picks** | Chosen. The sum is additive, so every choice for ten flows costs 1,024 additions |

If no choice is right the later copies go, since a third would need a place, and only an earlier one can have been proved before. So a later copy that is right is
fetched again, and needs its source until the others are right too.

One gap was left at first. A copy that could not be read, and had had no digest since a restart, gave way to an unproven one with the same length and CRC.
Other bytes were never served, but the right copy had gone. Those two now stay as well.

## Opening

One thread once opened every source in order, so a 20 kB manifest that read one index 2,000 times stopped all sending. Opening is a future that
pauses each millisecond, and coflows take turns. The same future is now first polled once on the control plane's thread, in a mode that waits for nothing.

| A new 3-byte file, after 2 ms of idleness, on a busy machine | Median of 200, in three runs |
|---|---|
| By way of a raised thread, on ext4 and on tmpfs | 452 to 477 us, and 325 to 405 |
| At once | 165 to 184 us, and 154 to 166 |

The first budget for that was 100 us a pass, from timings with warm caches, and left a stage's second source to the threads. On a disk the first
read writes the access time, which can wait for the file system's journal. `O_NOATIME` avoids that only for the file's owner, so a packaged daemon opens most
files on disks by way of the threads.

## Wrong guesses

- The steward first asked for another check only once no sender was sending. A sender whose last acknowledgement is lost says that it is, for 10 s.
  One seed in 1,500 of the soak stuck so. It is a timer now.
- A sender that never heard a digest closed its source, and could not vouch later. It now keeps the quiet opening.
- A receiver fetched a rejected flow again at once. If its source stayed open for another receiver, that never ended: one seed in 6,000.
- Of 45 mutations of the new code, 18 passed the first tests, most of them in the rules for replacing a copy. After tests for those, 4 of 46 pass. One only
  costs a read. Three are untested: trusting a stamp from before the verdict that arrives after it, trusting a quiet opening that the verdict did not count,
  and opening at once on a device that is not known to be local.
- A test of damage failed now and then under load. A store serves frames that it has just written from memory, so the likely cause is that it never met
  the damage on the disk. The test now damages a stopped host.
- One flag said both that a copy set aside lacked a proof and that it could be read. So one that was neither proved nor readable was put back when its sender refused,
  failed its next read, and was asked for again, for ever, while readers of the other flows waited for the sum (seed 73235 at 20c059c). The first suspect was the rejection of replacements, but none ever arrived.

## A repeated share is no restart

A host cannot tell a repeated share from one that its earlier boot had too, so in its first two minutes it took any for that. With a lost datagram at each end, `offset` alone was then refused with no fault at all.
The first mend covered only whole coflows, whose first share has no key and so lets no boot serve a reader.

Hosts now ask each other which boot they are in, and messages arrive in order. So a share that follows the answer is for this boot alone, at no cost. A steward that has not been asked yet leaves the key out, and that receiver's first
read takes a round trip. Naming the receiver's boot in each share would do too, for 5 bytes a share.
