# One version of a file that several batches name

**Kept: one check after the last batch, which the register notes as a debt until it is made.**

## The problem

A batch that found its file changed had the earlier sources of that path read again, at once. That had three faults.

- **It needed a visible change.** A map on tmpfs, or one that no lease shows, moves no time. Those coflows [completed with a version for each batch](bugs/hidden-map-rewritten-between-batches.md).
- **It excused a batch that started where the file had ended**, so that appending would not be quadratic. A longer file that took the path, by a rename or in place, passed for an append. A script showed both on 0.4.0.
- **It was quadratic** for a [preallocated file](bugs/preallocated-spill-is-read-quadratically.md), and for a finished one that stayed open.

## Options

| Option | Why not, or why |
|---|---|
| Check at every batch that could hide a change | Quadratic on every daemon without leases, and for every file that grows |
| Check at batches 2, 4, 8 and so on | Misses a rewrite after the last |
| Catch the longer file by its inode | Misses the rewrite in place, which only the bytes tell from an append |
| Check at the seal only | A sender of a coflow that stays open could never be spared |
| Check after a lull of four times the last check's length | Not built. It bounds the share of time, but a producer that pauses for 0.1 s would still have a fast machine read hundreds of MiB at each batch |
| **Check at the seal, or after a lull that starts at 1 s and doubles** | Chosen. The rounds grow with the logarithm of the coflow's age, and nothing has to be timed |

A check whose sum is known offers nothing. To open the source again in full would have had every receiver compare and store proofs, for every coflow of a growing file.

No check is owed where the file is shown unchanged. On a local disk, times that were over a tick old show that. A newer file, or one on tmpfs, keeps its inotify watch until the seal: a watch fires once, so the same number means no writer.
So Spark's batches, which name the same closed files many times, read nothing twice.

## Who knows of the debt

A silent sender whose flows are saved does not hold up the verdict, and a new steward knows nothing of its reports. So the debt has to be in the register before the flows that cause it can be saved. That delays the first such batch of each round by one write.
The steward could instead have looked for repeated paths in the manifests, but then every sender of Spark's would have had work left until the seal.

## What it costs

A file that only grows is now read once more, where it was not. Its sender must live until then, and the verdict waits for that reading.

## Wrong guesses

A source counted as naming its files only once it had been opened. After a restart, one whose check waited for a writer was therefore unknown to the next batch, and no debt was noted. A test showed that. Such sources now count from their share on.

The sender first said that its debt was paid as soon as no check was under way. That word left just ahead of the report that the check had failed, and the coflow completed. An existing test caught it.

## The rules in detail, in 0.5.0

A coflow completes only with one version of each path. A later source costs nothing if it shows the file unchanged: by its times, where any write would have moved them, or by
an inotify watch, which is kept until the seal. Otherwise the sender **owes a check**. That is so for a file that grows or is filled between batches, stays open, or [can hide a writer](../docs/sources.md#late-sources).

1. The register notes the debt before the new source is offered. From then on the sender has work left, so its death fails the coflow unless it is rerouted.
2. At the seal, or when no source has added to the debt for a while, the sender reads the earlier sources again and compares their sums. That while is a second at first, and doubles with each round.
3. Another sum fails the coflow with `source_changed`. Otherwise the debt is paid, and no receiver hears of it.

An extent with no length is checked up to where its file then ended, unless a later source has named the file from its first byte.
