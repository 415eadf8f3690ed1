# Flows that no host may serve

## The problem

Two kinds of saved flow were kept, and nothing could read them: a copy that a restored record has forgotten, on a host that heard no verdict, and all flows of a host that the cluster has forgotten. Their sources may be gone.

No daemon may serve them as flows. [A forgotten reroute](bugs/restored-coflow-hides-saved-copies.md) may have replaced the first, and the disk looks the same either way. [The second](hosts-that-return.md) has no record, and its number may be another machine's. A read promises the verdict's bytes, so the refusal is right. What was missing is a way to the bytes that promises less.

| Option | Why not |
|---|---|
| A read with a flag such as `unconfirmed=true` | A refused host has no steward to give it the owner's key, so it could check no caller. Programs would also come to pass the flag by default |
| Start a new cluster on the directories | It writes to the only copy, and its keepers know no such coflow either |
| Describe the format, and leave it to the operator | Extents, spares and merged journals are too much to get right in an emergency |
| **A command that reads the directories** | Chosen. File permissions are its guard, and it works on any machine |

## How it works

`tagflow rescue` runs a start's own survey, plan and merge on disks that refuse every write. So it finds what a daemon would, in every format and with no journal, and has no second reader of the format.

It checks each extent's CRC-32C, and the digest if the sender announced one. A file gets its name only then, and the name has its digest and the word `unconfirmed`. It never chooses between versions.

The three `conflict` errors of a lost quorum name it, as do the warnings of a host that no cluster knows. So does the `data_lost` for a copy on an old disk whose proofs are all lost, which used to say that the host had lost it. About 430 lines.

**Tests.** `service/rescue.rs`, and the scripts `copy_that_no_host_serves_is_rescued` and `host_that_joined_after_backup_is_rescued`.
