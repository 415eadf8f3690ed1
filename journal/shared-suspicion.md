# Shared suspicion

**Hosts pass on who is silent, stuttering, slow, closed or full, and their room.** The list of available hosts went from 2.1 s to under 1 ms at the median, and a steward can know of a receiver's death in 130 ms.

## The problem

With 2% of the hosts dead, every wide stage stalled, since each steward took two ticks of 500 ms to find out for itself. Rumours travelled only in reports.
`available=true` asked every host and waited 2 s for the dead. A stuttering or full host was listed.

## The design

The code is in `control/link/hints`. It has datagrams of its own, so that nothing that a verdict counts is touched.

| Part | Rule |
|---|---|
| Looking | Each host asks the next on a ring once a second. A steward with spares asks its receivers every 40 ms, from 40 ms after they get work |
| Believing | Four missed questions, in two of which other hosts answered. A step is 20 ms, or more by measured round trips and by how long two peers were lately away |
| Telling | Only a ring neighbour, after eleven misses with witnesses in six, and tries by way of a third host |
| Denying | Only the host itself raises its word's version. It also says all else: that it is closed, full, or has been found slow or stuttering |
| Spreading | To four neighbours, each with a cursor into the board. Answers keep no state |

Not built: letting any observer tell of a silence, since a steward with thousands of cold sessions would slander them all. Nor probing only while someone asks for the list, since its first caller would wait.

## Figures

The machine was shared and the builds were not optimised for release, so counts mean more than times. Each row is one run.

| 36 real daemons on three cores | |
|---|---|
| The list beside a dead host, 200 calls | Median 0.4 ms, p99 16 ms. A second run had 0.6 and 6 |
| From a kill until another host omits it, 8 kills | Mean 1.3 s, worst 1.8. A debug build on a loaded machine had 2.2 and 4.7, while restarts still counted as lapses |
| From a restarted host's first answer until it is listed | 1 to 27 ms |
| A host that is frozen for 450 of each 500 ms | Omitted from the fourth freeze on, and listed 3.1 s after the last |
| A host at rest, against the tree before these and other changes | 4.2 wake-ups a second against 1.2, 0.1% of a core against 0.02%, and 159 bytes a second against 63 |

False suspicions, with stages of 16 by 4 flows of 200 kB and `"spares": "stable"`. Freezes are of the twelve receivers, with log-normal lengths of up to 600 ms.

| Load | Stages | Suspicions | Told to all | Stages with a move | Mean without spares; with |
|---|---|---|---|---|---|
| 0, 3, 12 and 48 spinning processes on the three cores | 1,330 | 0 | 0 | 0 | |
| Frozen 15% of the time, median 10 ms | 435 | 1 | 0 | 0 | 91; 101 ms, in separate runs |
| 15%, median 40 ms | 237 | 14 | 0 | 8 | 112; 177, in separate runs, and the worst 528; 1,459 |
| The same, with both kinds mixed in each of two runs | 111, 201 | 11, 12 | 0 | 1, 3 | 295; 293, and 162; 169 |
| 5%, median 100 ms, mixed | 166 | 12 | 0 | 6 | 194; 198 |

Among 10,000 simulated hosts at rest, each sends 103 bytes a second. Words, looks and answers to looks each have a budget of 0.25% of the link, and a test holds their sum under 1% of 50 Mbit/s.
**The loss of a tenth of 10,000 hosts was not measured:** the ignored test for it did not end in ten minutes of a debug build. The simulator's disks have no limit, so its hosts say nothing of room. A real host keeps a word for each other host.

## What failed

- **Hints deepened an overload.** In a cold start of 60 hosts on a starved network, a call took 4.3 s in place of 1.8, and 3,800 datagrams of hints still made it 2.7. Even 320 made it 2.0. Now a question that no witness answers waits for one or for a second, and a host whose link is strained skips its pulse.
- **News kept every host busy.** Among 4,250 real hosts, a wide stage had each send about 70 datagrams a second, which was the budget. By reading, they told of busy senders' stutters. Such words of transient hosts now wait for the pulse, and from 2,000 hosts up a host pushes ten times a second at most. That was checked only in simulation.
- **A host whose link flapped had healthy ones shunned.** Each of its own outages got one witness as it ended, and counted as the peer's lapse. A lapse now needs a silence that had witnesses from its start.
- **A slandered host was the last to know,** since the rings had closed over it. A neighbour now tells it as it drops it.
- An answer to an earlier boot's question gave a round trip longer than the host's life, and a panic in the soak.

## Lines

About 1,400 added, and 450 of tests. Deleted: rumours in reports and in the link, and the survey behind `available=true`, about 110.
