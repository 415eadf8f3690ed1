# Completing only with the bytes of the call

**Replaced in 0.7.0** by a rule that dates no file: see [lost-pages-by-inference.md](lost-pages-by-inference.md). [What no reader can tell](#what-no-reader-can-tell) of a failed writeback still holds.

**Kept then: every source gets a sum while its call waits. A source with no sum is sent only on proof that it is unchanged, and evidence that cannot be read is none.**

## The problem

0.5.0 read a quiet source once, and so knew nothing of bytes that it had yet to send. A sender that had missed its call knew nothing at all. Either took whatever it next found:

- [a file that was rewritten before it was sent](bugs/unsent-source-completes-with-later-bytes.md);
- [one that was rewritten, or left half-written, after a missed call](bugs/missed-call-sends-later-bytes.md);
- [older bytes after a failed writeback on XFS](bugs/paused-sender-sends-older-bytes-on-xfs.md), and [the same or zeros where `/sys` says nothing](bugs/masked-sysfs-completes-with-zeros.md).

## A sum for every source

| Option | Why not, or why |
|---|---|
| Fail any source that is written to | Fails a task that is run again with the same output, and a spill file that is opened for each append |
| Digest first, then offer | Puts the whole read into each stage's time: about half as much again, in [content.md](content.md) |
| Keep the read lease, and digest when a writer breaks it | Costs nothing as a rule, but a paused daemon would block the producer's `open` for 45 s. Not built |
| Digest in the background, after the answer | A write straight after the answer wins the race, and that is the usual one |
| **Offer at once, digest meanwhile, and hold the answer** | Chosen. Hashing is faster than sending, so the verdict does not wait for it |

The hold ends after 0.5 s, since a source can be terabytes on a cold disk. Its digests then follow, and a write before they do fails it.
The sender stores the sum, in the note that used to be stored once the flows were delivered. A source with a sum needs no note of its mounts.

**Cost.** Every source is read a second time, and hashed. One that does not fit the page cache is read twice from its disk. A call takes as long as its senders need for that, up to 0.5 s more than before. [The figures](../docs/performance/tcp.md#what-060-costs) are of all fixes together.

## A missed call

Only the sender's machine has the file, so nobody can record its bytes while that daemon is away. Three promises then pull apart: a call that names a dead host is answered in 1.5 s, so that it can be rerouted; a restart or a pause fails no coflow; and only the call's bytes complete.
Waiting gives up the first, since a dead host and a restarting one look alike. That is the option `await_senders`. Refusing every missed call gives up the second, and a roll-out would fail stages on each host in turn. So by default the sender must show that the file is unchanged.

The share has the call's age, by the steward's own steady clock. The log has its date on the logical clock, for later stewards. The time that a share waits in a stream or a socket is [measured with no second clock](bugs/fast-clock-hides-write-after-missed-call.md).
Dates [were tried before](bugs/restarted-sender-sends-half-written-source.md), to excuse a file that had a writer, and were no proof of that. Here they only refuse.

A sender allows 25 ms for coarse clocks. So **no call is answered in under 60 ms, unless [the log has its sums](bugs/wiped-sender-sends-later-bytes.md).** A write after the answer then shows in one or the other.
[Links and directories on the path](bugs/missed-call-sends-swapped-directory.md) are dated too.
A doubt during the call costs only a digest, since the steward then says whether the call still waits.

XFS and Btrfs keep no record of a failed overwrite, once another program has taken the error. A descriptor that stayed open on each file system would hear of it, but would stop anyone from unmounting that, and dies with the daemon.
Pages that are still cached prove nothing, since any reader brings the wrong ones back. So such a file is sent only if no writeback of it can have happened since the call: none has begun, or all ended long before.

**Cost.** On XFS and Btrfs, a sender that misses a call fails a sound file that is under 10 minutes old and has been written out, as by a sync. On any file system it fails one that was appended to or touched after the call.

## What no reader can tell

**A writeback that fails before the call.** In `bytes/writeback_fails_before_call_sends_zeros.py`, XFS fails to find blocks for a file of 1 MiB, and drops its pages. That leaves a file of that length with no extent, no flag and no pending error.
`truncate -s 1M` leaves the same, and is a sound sparse file. A failed overwrite likewise leaves what `touch` makes of the older file. The manifests are the same too, so whatever refuses one refuses the other, and neither waiting nor syncing changes what is there.
Only the writer's descriptor is told, so our Python client syncs its files before it names them. The command writes no source.

We first guessed that this script left unwritten blocks, as a full thin volume does. That case can be told from a sound file, and [now is](bugs/unwritten-first-block-sends-zeros.md).

**A store through a map that was writable during a missed call.** If its page was dirty already, it moves no time. Once the writer has gone, the file is the one that the same store before the call would have left.
So whatever refuses it refuses every missed call, and only a call that waits rules it out (`bytes/missed_call_sends_mapped_bytes.py`). A map that is made [after the call](bugs/missed-call-sends-mapped-bytes.md) does show.

## The first timing

At 681e08ad, in turn with 0.5.0, `fast` had means of 150.3, 60.5 and 55.3 ms against 511.5, 54.2 and 46.7, and `blocks` 44.6, 51.6 and 52.3 against 42.7, 41.7 and 42.3. [The manual](../docs/performance/tcp.md#what-060-costs) has the later runs.
