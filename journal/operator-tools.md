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

## A host's health, apart from its peers'

That `check` failed whenever any peer was down, which in 4,000 is always, and took 194 s with 4,000 listed. It also passed
where batches of full datagrams were dropped, since its flows were empty.

Now a host is judged by a few peers, and blamed only if data passes with none of them. The hard case is a host that hears no one: it is
either the first of a new cluster, or cut off. Passing it would let a roll-out cut off every host in turn, and failing it would fail every first install. A host
that keeps or holds any coflow has had peers, so that decides. By the same thought a stopped daemon now fails the check, if it has ever run there.

Real data needs a source on both hosts, and the roots are the applications'. A new kind of source would have changed the
manifest's encoding and every reader of it. A fixed name that opens a small memory file takes the ordinary path in every other respect, which is the point of the probe.
My first version handed out copies of one descriptor. They share one lease, so two probes at once took each other for writers, in about one run of eight.

## The fleet

| Design | Why not |
|---|---|
| Gossip | It costs every host something all the time, and an idle daemon must stay asleep |
| Reading the link's table of silent peers | A host knows only the few that it has spoken to lately |
| A probe coflow for each host | It needs keepers, so it fails just when it is wanted, and leaves 20,000 records |
| Asking every host on demand | Chosen |

The protocol carries only opaque text between two daemons, and the HTTP server asks its own engine for the next question. So the answers
are the API's own JSON, which can gain fields between versions, and can draw on anything that the daemon knows.

Questions leave at a fixed rate, and not 256 at a time: each dead host would hold a place for 2 s, and 4,000 dead would take half a minute.

For a search, only a coflow's steward names it, or a shuffle of 4,000 hosts would come back 4,000 times. That missed coflows whose keepers had no quorum, since they
have no steward. The test showed it in three runs of five. Members now name a coflow while they know of no steward.

A first look at 3,994 dead hosts put them all in `peers_silent` for two minutes. The gauge now counts only peers that some role waits for.

At 9953380, 3,959 real daemons of 4,000 listed ran on six machines of 8 cores, idle, with `link.gbps = 1` and memory for disks:

| Command | Seconds | |
|---|---|---|
| `fleet`, twice | 3.2, 3.1 | It named exactly the 41 dead hosts and the draining one. The asking daemon spent 1.8 s of CPU, then 1.0, and grew by 14 MiB |
| `list --fleet --label` | 3.1 | |
| `check`, on 600 hosts, 48 at a time | 1.0 to 1.5 at each machine's median, 3.8 at worst | All passed. A dead host among the 32 costs 2 s |
| `check --peers` | 16.6 | The link alone needs 8.3 s for the data |

With 3,994 of 4,000 dead, `fleet` took 4 to 5 s, `check` 3.9 and `check --peers` 9.5.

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
