# A mapped file that was rewritten between batches completed with two versions

**Found by** work on sources, looking for [the same mistake](open-file-rewritten-between-batches.md) elsewhere. 0.3.0 does it too.

**How it showed.** A producer filled a file through a map and added its first half as a batch. It filled it anew and added the second half. The coflow completed with 1 MiB of each version.

**Cause.** A later batch has earlier ones [checked](rewritten-source-completes-with-old-bytes.md) if the file's length or status-change time has moved. A store to a dirty page moves neither.

**Fix.** A file that has a writer counts as changed from one batch to the next. Batches that name only appended bytes still cause no check.

**Cost.** Each batch from a finished file that stays open has the earlier ones read again.

**Not covered:** a writer that neither batch sees and that moves no time. That is a map on tmpfs that comes and goes between them, or [one that no lease shows](unseen-writer-mixes-versions.md).
Each flow then has the bytes that its own call named. To cover it, every batch from a closed file in those places would have the earlier ones read again.

**Test.** The script `mapped_file_rewritten_between_batches.py`. A later test showed the case on tmpfs with `passing_map_rewrites_file_between_batches.py`. Both are [covered now](../shared-files.md).
