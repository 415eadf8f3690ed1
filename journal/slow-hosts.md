# What is sent to a slow host

## The problem

A host that is short of CPU reads its socket late. Each of its hundreds of peers took that for a loss or a cut, and each had its own budget for the remedy: [the bug](bugs/repeats-and-detours-keep-slow-hosts-slow.md).
[Strain](collapse-at-4000-hosts.md) did not help, since one slow peer causes none, and its excuse only put off the blame.

A peer learns that a host is behind from its first answer, which waits in the same queue. So there are two costs to bound: that of a first contact, and that of a peer which knows.

## The rules

| Rule | Why |
|---|---|
| A repeat falls due as before, and raises the same doubts, but may be held | Calls leave a doubtful keeper as soon as they did |
| To a peer that says it is behind, it is held for twice the wait in that peer's queues | The peer knows its queue best |
| One late answer holds it for at most half a tick | That may have been a pause, and a detour must be found before a peer is suspect |
| To a silent peer it is held for half of the silence, up to 2 s, and less near the host timeout | Only many losses in a row may end in a verdict |
| No such hold follows a new message, a datagram from the peer, or another peer's return, or while no peer is heard | A cut that has healed is noticed as soon as before, where anything shows it |
| Where timeouts are long, an acknowledgement that reports a gap has it filled at once | A queue keeps its order, so that is a loss |
| An end keeps to a detour only if it brought news | A slow host gets the direct datagram first |
| After a second of silence, repeats take the direct way and a detour in turn | They took both |
| Relays are the companions of all hosts, or else eight stable hosts for each target. After a quarter of the host timeout any host will do. So will any of a short list, and they are [taken in turn](bugs/partial-cut-blames-reachable-receiver.md) | Each other relay cost the slow host a handshake |
| One knock or answer stands for all that are owed. Detours get one datagram in four while others wait | A pass could go on answers to knocks alone |
| Only two retries in a row get copies from other ports, and none while either end is behind | Later ones go alone, half of them from the listed port |
| A host that is behind answers no repeat that was sent before its last acknowledgement | Sending costs it more than reading |
| Loose probes come every ten of the slow host's ticks, within half of the host timeout and [the time that it has been behind](bugs/death-after-pause-is-noticed-late.md). A host that has caught up says so | Stewards of complete stages probe too |
| While the latest answer is late, a strained host asks one peer again, and not 16 | Their answers kept it behind |
| Flows are told to ping a peer that is behind once in its tick | They were told at each of its datagrams |
| A steward asks no receivers about a sender that says it is behind, until that is about to be blamed | Each round was a message to all of them |

`Signal::Confirmed` is no longer dropped when the control plane's queue is full. It is raised once, and the session was not used without it. That was found by reading.

## Results

`repeats_and_detours_keep_slow_hosts_slow`, with one run for each row, on a busy machine. The aim is a ratio of 1.2, for as many stages. No socket dropped a datagram, no host was blamed, and all that was read back was right.

| Slow hosts | Host timeout | Ten at a time | At once | Refused | Ratio | Build |
|---|---|---|---|---|---|---|
| Senders, before | 60 s | 70 s | 29 to 70 stages in 95 s | 0 | | |
| Senders | 60 s | 48 s | 32 s | 0 | 0.67 | The first draft |
| Senders | 15 s | 53 s | 53 s | 0 | 1.0 | With patient offers, below |
| Receivers, before | 60 s | 173 stages in 92 s | 13 stages in 95 s | 0 | | |
| Receivers | 60 s | 90 s | 108 s | 5 | **1.23** | As kept |
| Receivers | 15 s | 71 s | 97 s | 4 | **1.39** | As kept |

**Slow receivers miss the aim.** Each is first contacted by about 400 peers at once, which know nothing of its queue until it answers. That fills its socket with 20 s of work. It then reads about eight offers and ten pings for each flow, since an offer lapses after at most a second. With the short timeout, repeats also come closer together as a verdict nears.

In memory, a host that takes 30 ms for each packet is a member of 99 complete stages, each with a steward of its own. Twenty more stages take it 32 s, and took 694 s. Probes still keep it a little behind, since only that slows them.

In the simulator, the means of `rack`, `blocks` and `volleys` are the same, and control bytes rise by under 1%.

## What failed

- **Holding repeats for the peer's strain.** Loss causes strain too, and the holds added to it: at 30% loss a call went unanswered for 20 s. So a host also tells the strain of its first sendings alone, in one more byte.
- **Patient offers,** which wait for as long as their receiver says that it is behind. With slow receivers the ratio was 0.73 in a run whose healthy hosts were short of CPU too, and 1.36 with the short timeout. That shows no sure gain, so they were left out. They are the next thing to try.
- **The script's burst as a test in memory.** With 100 hosts the old code passed it too, so it was removed.
- **Backing off while no peer is heard.** A steward that had been cut off for 18 s came back too late for its waiter's call. Two tests showed it.
- **Spacing probes by an old excuse.** A death 10 s after an overload took 8 s to blame, where 6 are allowed. Hence the word that a host has caught up.
- **Ignoring repeats on a detour.** If that has died, the repeats are the only sign, so they are answered.
- **Copies by the repeat's number,** as a field of the header. It missed the flows' pings, which were more. The count is now kept with the ports.
- **Every repeat both ways.** With slow receivers, relayed repeats were the most common datagram of the first 30 s, and the sockets held 86 MiB. Taking turns, with fewer copies and longer holds, left 57 MiB.

## Costs

- A cut between two hosts that both hear others, or a restart that nobody announces, is noticed up to 2 s after its end, and not 0.5 s. If every other repeat goes to a relay that cannot help, it is 4 s.
- A host that dies after long being behind may be probed up to half of the host timeout later than before.
- A datagram that is lost on its way to such a host waits for that host's tick, unless a later one shows the gap.
