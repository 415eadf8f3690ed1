# Operator tools

## Checking peers

`tagflow check` has to say whether this host can work with each of the others. A plain UDP ping would
need a port or a message that daemons answer without a handshake, and would pass with a wrong key. A
probe call inside the daemon would be new protocol. Instead the command submits, through the public
API, a coflow with one empty flow to the peer and one back. That tries the route, both keys, the wire
version and both disks, with no new code in the daemon.

It has two costs. A probe also needs its coflow's keepers, so with many hosts down a sound peer can
be blamed; the output says so. And empty flows say nothing of large datagrams, so the MTU check only
asks the kernel about each route, and relays the daemon's own warning once real traffic has met a
narrower path. Clocks are not compared between hosts: the check asks whether the kernel's is
synchronised.

## Do vanished clients leak?

The test abandons coflows at eight points of their life, some in the middle of a call, and then asks
the kernel, not the daemon, about descriptors, segment files and memory. With 50,000 coflows on four
hosts the first two returned exactly to their starting values. Memory did not:

| Anonymous memory of host 0 | Start | After the first round | At the end |
|---|---|---|---|
| 5 rounds of 10,000, the last four back to back | 1.5 MiB | 10.6 MiB | 20.2 MiB |
| 10 rounds of 5,000, each left to expire | 1.5 MiB | 7.1 MiB | 10.9 MiB |

The first row looked like a leak of 250 bytes a coflow, but compared a small peak with a large one. The
second still crept, so I called `malloc_stats` in the daemon between rounds. Bytes in use were 3.25 MB
after the first round, then 3.62, 3.62, 3.67, 3.68 and 3.72 MB: at most 5 bytes a coflow after the
second. The rest is freed memory that the allocator keeps. So memory levels off near the peak's
footprint and does not return to the starting figure, and the test bounds growth after the first round.

## What `why` called transferring

`why` was asked 20 times in each state of a real six-host cluster at 50 Mbit/s. It said "transferring" in 19 for a
coflow outranked at its sender, and in all 20 at 20% loss. It said so too of a host killed a moment before.

| Case | Tried first | Why not | Chosen |
|---|---|---|---|
| Outranked at the sender | Flows waiting in the uplink's queue | The flow is mostly on offer, and so in no queue | Any unfinished flows: right in 20 of 20 |
| Just killed | `silent`, sooner | Spark takes a silent host for a bad one, and a busy one also misses a poll | A weaker word, for a poll that went unanswered |
| Loss | The window's limit is under half | It regrows 48 kB a round trip, so it never showed at 20% loss | That, or a tenth of recent bytes lost |

At 20% loss a poll is often lost too, so a host may be named as slow to answer instead. A link that is slower than
`link.gbps` says, and loses little, still shows as transferring.

The new words are a field beside `cause` and not new causes. The Rust client of 0.1.0 fails on a status with a cause that
it does not know, and these three come up in runs that end well.

## Packages

The archive and the Debian package are one tree, built by a short script with `dpkg-deb`, and not by a
Cargo plugin that a user would have to install first. An upgrade does not restart the daemon: a fleet's
package manager would restart many hosts at once, and a coflow tolerates two of its keepers being down.

What was tried: `cargo install --git`, the package in a fresh Debian 12 root, and the archive each ran
the demo, the last two as an unprivileged user. In that root, the unit's start and reload commands ran as
the `tagflow` user, with a tenant's user let in and a stranger refused. Every query of the dashboard ran
in Prometheus 2.42 against live daemons, and `promtool` accepts the alerts.

What was not: the unit has passed `systemd-analyze verify` but has never run under systemd, so its
sandbox settings are untried, and the dashboard has not been opened in Grafana.
