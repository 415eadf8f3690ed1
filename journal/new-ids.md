# Telling a new ID from a forgotten one

## The problem

A keeper took an ID for new if its date lay within the keeper's uptime. So on four or more hosts two restored keepers and one wrong clock, even a client's, admitted an ID
twice. It was written down as a limit, and the soak was kept from drawing it.

[restored-keepers.md](restored-keepers.md#three-hosts) shows two histories that no host can tell apart: a power cut with one host still down, and the same after an admission
that only that host remembers. For an ID that a client makes, one must either wait in the first or be wrong in the second. But the clock was used everywhere, and not only there.

## Options

Only the last three were built.

| Option | Why not, or what it costs |
|---|---|
| No keeper is ever sure of an unseen ID | Every admission needs all six. Three dead hosts of 4,000 would stop 0.45% of coflows, with no restart at all |
| Eight keepers and a quorum of six | A third more work for every coflow, no help under eight hosts, and three racks would not survive the loss of one |
| A committee stores a ceiling on the dates that a keeper has voted on | Syncs on idle hosts, and one ID from the future raises it for a day |
| A counter in shared memory tells a restart from a restore | Nothing after a real power cut |
| The client says that it has never sent the ID | A library cannot know: the string may be in another process |
| The daemon makes the ID within the submission | A lost answer leaves a coflow that nobody can name, and the call is not safe to repeat |
| Clients keep a stock of issued IDs | The stock is stale after a power cut, which is when it is needed |
| **Keepers recall from all peers** | Four small messages for each pair and start, and the registers that the two share. It covers clients' own IDs, but for a power cut with a host down |
| **Daemons issue IDs** | One local call, which can be made ahead, and six small messages. It covers that case too |
| **A client's own ID goes by its date in that case** | The conflict above. Without it, every program written for 0.2.0 would stop on up to six hosts until the dead one was removed |

## Recall

The rule for three hosts was to hear from all peers. With thousands, one is always dead, and after a rolling upgrade nobody would be sure of its IDs. So sureness has to pass from
host to host. We first tried, on paper, to pass on the set of hosts that each had not heard from. That set only grows, by a rack with each step of an upgrade.

One bit for each pair is enough: *I have forgotten nothing that you and I both voted on.* A peer that can say so, and sends all it has, makes it true of the asker too. Two that start
together cannot vouch for each other, and that spreads to no third.

| Found by thinking it through | Rule |
|---|---|
| Two keepers promise term b, forget, and recall from peers that b has yet to reach. A lower term admits the ID. Then a third promise completes b, which admits it again | Promises carry a view of the keepers' boots |
| A keeper accepts and forgets, and its peers hold only the promise so far | Any trace leaves it unsure |
| A peer becomes sure halfway through sending | It vouches as of the start |
| A late question from an earlier boot sets a peer's view back | Boots are learned only from answers, to a question asked since |

Asking for every promise twice would also end the first, with no state. It adds a round trip to each admission, or else waits for the slowest of six syncs.

A peer looks through up to 4,096 tombstones for each asker, and finding an ID's keepers takes a hash for each host. It only has to know whether the asker is one, so it stops at six that
rank higher, after about 100 hashes. The pace of 64 peers a second was reasoned, not swept: a handshake and that search take about 2 ms. The simulator skips the first recall, except under faults on up to 64 hosts.

## What is left of the date

| | Before | Now |
|---|---|---|
| It counts | For every ID, at each keeper | For a client's own ID, when no recall can end and one keeper is silent |
| Restored keepers for a second admission | 2 | All but one of a quorum: 3 of six, or 2 of four |
| Wrong clocks for it | The client's is enough | Each restored keeper's must date it after its start, and one must have gone back for that. A date that is ahead needs one more promise until it is reached |

That has a price for such IDs. They wait if two of their keepers are down after a power cut, or one is and another's clock is far off. And one that is dated ahead waits for its time
while a bare quorum is up. With three dead hosts of 4,000 those are about six IDs in a million, and with a rack down 0.15%.

## Past the cap

While any keeper remembers, no number of forgetful ones gives a second verdict: they vouch for nobody, so all must answer. If none remembers, we cannot do better. Restore every host to one
moment, and the cluster is what a power cut at that moment leaves, from which P3 has it carry on.

An issued ID could be refused unless its keepers still know of its issue. That would stop a second admission even then, but not a second verdict from a record that went back. And it would refuse
every ID that was issued just before a power cut. Not built.

An expired ID can still be admitted anew if its tombstones are gone and half its keepers' clocks go back to before its expiry. Only tombstones that are kept for ever would prevent that.

## Evidence

Real daemons on four cores of one machine. All are killed, some are started again, and 40 coflows of one byte follow in turn. The figure is the median time to the verdict in ms, with the call for the ID. One run each.

| Hosts | Back | A client's own ID | An issued ID |
|---|---|---|---|
| 3 | 2 | Waits | 6.2 |
| 4 | 3 | 4.7 | 5.3 |
| 6 | 5 | 6.2 | 7.7 |
| 6 | 4 | Waits | 6.4 |
| 24 | 23 | 6.5 | 8.2 |

One host of 100 has recalled 10 to 12 ms after it first answers. When 200 start at once on those four cores they have all recalled after 6.6 s, where they were up after 0.9 s
before. That is 0.5 ms of CPU for each peer, so about 2 s for a host among 4,000. [forgotten-lists.md](forgotten-lists.md#cold-starts) has larger clusters, and today's pace.

A healthy coflow on six hosts has 30 more control bytes, of 3,660, and no more syncs. With two clusters side by side and calls to each in turn, its median time was 0 to 3% longer in six runs of 700.
A call for an ID takes about 0.4 ms more than `/healthz`.

With the old rule put back, the soak breaks 5 of seeds 0 to 999, by a denial or a second ticket.

| Keepers | Forget | The model, with recalls | States | Safe |
|---|---|---|---|---|
| 3 | 1 | Once; with backups and two writes; twice | 120,046; 666,263; 1,028,530 | Yes |
| 3 | 1 | With no views | | No |
| 4 | 2 | The second term runs after the first | 1,916,544 | Yes |
| 4 | 2 | The same, and any answer vouches | | No |

With racing terms, the searches of four and six keepers were stopped after 25 minutes of CPU each, with no violation and no end. The model has no dates.

Seed 22016163 then showed that all this assumes the right keepers: [forgotten-lists.md](forgotten-lists.md).

## The rules in detail, in 0.5.0

A recall brings registers, last records and tombstones. A disk that has had the group before gets only the latest 4,096 tombstones, and those of IDs that are not old.
Digests leave out what the keeper has, and registers are sent only while under 1 MiB waits for the peer. `handovers_left` counts what remains.

| Keeper | Rule | Why |
|---|---|---|
| Has an empty disk | Promises only after its live mates have answered or vouched | Its promise could be counted with that of the next empty disk |
| The same | Votes only in the root until that confirms its chain | It may have learned an ended generation |
| Is alone and lacks a disk, or runs on unconfirmed copies | Promises only on newly issued IDs, and moves no group | No mate can put it right |
| Has 65,536 votes waiting for a sync | Ignores further requests | Its disk hangs |

Lookups of unknown IDs and refusals must not fill the keepers. So they are answered from promises alone, which the term then withdraws. Every register counts against its caller's portion of `max_records`, past which nothing is written.
