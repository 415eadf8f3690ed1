# An append hides an overwrite of a file that was submitted open

**Found by** the developer of sources, as a limit of [an earlier fix](open-spill-fails-with-no-fault.md).

**How it showed.** A producer submitted 256 MiB of a file that it kept open, and the sender was paused while it took the digest. After the answer the producer overwrote half of the last 2 MiB and appended a line.
The coflow completed with 1 MiB of each version, in three runs of three. So it does with 0.3.0.

**Cause.** The digest is the first record of the bytes, and the call does not wait for a slow one. Until then only the file's times and length show a write, and an overwrite with an append leaves the same ones as the append alone.

**Still open.**

| Way | Why not |
|---|---|
| Let no growth excuse a write | That was the rule before, and it [failed every spill file](open-spill-fails-with-no-fault.md) that is appended to |
| Read it twice | Both passes come after the overwrite, and agree |
| Answer no call until each file that has a writer has its digest | It is the one to try. The sender must first say that it has found a writer, and the call would then wait for as long as that sender is paused. Not built |

Closing the file before the call, or a declared `crc32c`, catches the change.

**Test.** The script `append_hides_overwrite_of_open_file.py`, which is expected to fail.
