# Leaving nothing behind

A local cluster is up to thousands of processes and gigabytes of files, started by commands and tests
that get interrupted, time out or crash. The choices were:

| Option | Survives Ctrl-C | Survives a panic | Survives `kill -9` |
|---|---|---|---|
| `Drop`, and a signal handler in each command | yes | no: release builds abort | no |
| The same, with a parent-death signal on each child | yes | the files stay | the files stay |
| A supervisor that watches a pipe from its parent | yes | yes | yes |

I built the last. The kernel closes the pipe however the parent ends, so commands need no signal
handling at all. A background cluster needs such a process anyway, to restart hosts, so both kinds
run the same code and differ by one line written to the pipe. The supervisor is in its own session,
or a Ctrl-C or a kill of the process group would reach it too.

- The supervisor, not its parent, writes the keys and configurations. Otherwise an interrupt during
  set-up would leave them.
- Its children also have the parent-death signal, in case it is killed. That signal follows the
  *thread* that forked, so every child is started from the main thread.
- A lock on the cluster's directory says whether it is running. A file with a process ID could name
  a stranger's process after a reboot.

## Ports
Binding port 0 and passing the number on has a race, and a worse flaw: while a killed host is down,
anything can take its ephemeral port. Each cluster instead claims a loopback address, by holding one
socket on it, and uses fixed ports below the ephemeral range. The same arithmetic gives every host's
address on several machines, with nothing to exchange.

## A wrong guess
The data directory first had a random name. But a manifest names paths on the senders' machines, so
a replay on several machines needs the same path on all. It now follows from the cluster's name.

## Faults without root
Full disks and failed syncs would need a loop device or FUSE, and clock jumps a preloaded library.
Instead the store and the daemon obey switch files, only if a `faults` folder was in the data
directory when they started. So these faults enter just above the system calls, and show nothing of
how a real file system fails. A kill also leaves unsynced writes in the page cache, so only the
failed sync, which destroys them, tests that nothing is acknowledged early.
