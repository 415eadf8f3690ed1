# Who may send which file

**Problem.** Aimed tests got other people's bytes in three ways: from a sender that did not list the
tenant, through a link in place of a tenant's root, and by naming a file that the caller's user could
not open. No Spark set-up both worked and isolated. As its own user the daemon could not enter Spark's
mode 700 directories, and as Spark's user it made every task an operator.

Only the chosen options were built. The others were weighed on paper.

## Reading with privilege

| Option | Outcome |
|---|---|
| The daemon is the applications' user | Tasks can read the host's key, whatever the API says. |
| Clients pass descriptors | The file is on another host than the caller, and must be opened again after a restart. |
| Open as the user, with `setfsuid` | Exact, NFSv4 lists included. But it takes `CAP_SETUID`, which makes a network daemon root. |
| `CAP_DAC_READ_SEARCH`, and check each file | Chosen. A broken daemon can read much, and write only its own. |

An owner passes on one `fstat`, which is all that Spark costs. Its directories are not checked, because a
container sees its files by another path. Anyone else gets a walk by descriptors from `/` that must end
at the inode that was opened. The test compares the answers with the kernel's own, as each user.

## Whose user

| Option | Outcome |
|---|---|
| Any of the tenant's users | One user gets another's files. |
| The coflow's owner | Spark's driver opens the coflow, and its executors, under another user, own the files. |
| Whoever sent the batch | Chosen. It is a last variant of `Source`, so manifests of format 1 keep their bytes. |

The cost is that the user is in the manifest's digest, so a repeat by another user is a conflict.

## Links to roots

The first idea was to forbid links only below the host's root. But a tenant's root is often one of the
host's own, in a directory that the tenant can write. So a link to a host's root counts only if root or
the daemon's user owns it.
