# A replacement that starts too early

## The problem

A new rack takes the dead one's numbers, with new keys and mostly new addresses. Rolling a list out to 4,000 hosts can take longer than the minute that a
silent host is given. Until then the old hosts cannot tell the new machines from strangers, so work that a scheduler placed on them failed with `host_lost`.

It failed from the other side too, once some hosts had the list. Messages then passed by a detour, and a new machine blamed a receiver that it could not reach directly. An added
host is spared that, as its peers say that they do not list it. A replaced one's number is listed all along.

## Options

| Option | Why not, or what it costs |
|---|---|
| Refuse `GET /v1/host` until the cluster accepts the machine | Built first, and kept. Spark goes round it, but other schedulers do not ask |
| Wait while handshakes that name the host fail | Anyone can forge those, and the old machine makes them after it is shut out. They also come only from hosts that the new machine happens to call |
| Give the new machine the old key to use, as in a rotation | Works only at the old address, since peers send to no other |
| Let it send its new line, signed with the old key | No wait at all. But a stolen key could then move a host anywhere, and the list would no longer be the only authority |
| Let it prove with the old key only that it is waiting | Chosen |

## The notices

A steward sends to the old address, so the new machine cannot know who waits for it. It tells every peer that it has no session with. Eight rounds in a host timeout are
533 handshakes a second among 4,000 hosts, spread evenly, and each old host answers 5 a second for a rack of 40. With four rounds, 1% loss would let one pair in a million
time out in each round, and a rack makes 160,000 pairs. Those figures are reckoned, not measured.

A notice only sets the count of silence back to zero, so nothing is stored, and a replacement that dies is given up a minute later like any host. A replayed notice can make coflows wait, as dropping
datagrams can, but only until the list is out.

The machine cannot know that every host has the list, as a dead one never answers. It stops after three rounds with no answer, once the cluster has accepted it. Each later start repeats those three rounds
while the `former` line is there. A host that was down throughout, and returns with the old list, still blames the number after a minute. So does every host if the old key was lost from the directory.
