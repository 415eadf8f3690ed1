# The chain of hosts

## The problem

Membership was a file, copied to every host. Nothing recorded which of two lists was later, so hosts inferred it from gaps, previous lists and vigils. Two scripts
got wrong answers from changes that every reload accepted: an erased verdict, and two verdicts. The same rules allowed two dead hosts in the whole fleet, where 10,000 hosts always have 50 or more.

The replacement is one agreed log. This file has the decisions about the log. The groups that keep coflows have their own.

## What the root's register holds

| Option | Why not |
|---|---|
| A coflow's register under a reserved ID, with entries as its batches | It would have needed a ticket, a tenant and a lease that mean nothing, and a log that can be cut. Expiry and quotas would each have needed an exception. |
| The whole chain as the value | About a megabyte for each write at 10,000 hosts. |
| **Only the last entry** | Chosen. Every host stores the chain anyway. A voter takes an entry only when its chain reaches the entry's parent, and stores it behind the chain, so a quorum that has the entry has all before it. |

The root uses the shipped vote counter. It has no recall, since it always has a value to be caught up with by a write.

Refusals also wait for a write. At first sight they need none, but a deposed steward would then refuse a token that a later epoch has.

## Spreading epochs, and noticing silence

A tree needs no duplicates, but with 2% dead, a fan-out of 16 and three inner levels about 6% of hosts hang below a dead one. Following one stable host each would give six stable hosts 1,700 followers apiece.
One-way rings were the first draft, and fail in a cluster of three whose middle host is dead. Two hashed rings, used both ways, give each host up to four neighbours, and serve as the failure detector too.

Hosts tell only their tip, and the one behind pulls from one peer. That costs a round trip more than pushing, but a snapshot is sent once and not four times, and there is one path for every lag.

A first run of 10,000 simulated hosts, 2% of them dead, left some hosts behind after 1,000 joined at once and did not start. With a ninth of a ring silent, about one host in 6,000 has no live neighbour, and waits for its next beats.
So an epoch is also told to the neighbours from before it.

A beat first went on the reliable link like any message. The link repeats for two host timeouts, so each of 57 hosts sent 32 bytes a second for each of three dead ones. A beat is now given up after four ticks, and one beat serves both ends.

An observer that is cut off finds all of its neighbours silent, and its proposals arrive when the cut heals. So the root's steward listens for the host itself before it evicts.

## Eviction is not leaving

The first design made an evicted host join again under a new identity. Its saved flows are named by its number, so that would lose confirmed data on mere suspicion.
An evicted host therefore keeps its number and its key, and returns by one entry. Only an operator's word is final.

An early rule for the size of a group counted evicted hosts, so that eviction would never shrink one. With it a cluster of three, whose dead host is replaced, grows to four with the dead one as a voter.
Now a group keeps its present size only, and fills it with its own evicted voters.

## Founding

| Option | Why not |
|---|---|
| An empty disk founds from the host list | One host that has grown into a cluster, and is then wiped, runs its first generation again. |
| `init` formats the data directory | `init` runs on another machine, and scripts change `storage.dir` afterwards. |
| A mark makes the founder sure that it has never voted | Configuration tools put `init`'s files back on a reinstalled machine. One wrongly sure voter of three gives two verdicts. |
| **A mark only permits the first epoch** | Chosen. The host is unsure and unconfirmed, as any empty disk is. |

The mark is spent at the second epoch, and not at the first start. Until then, founding again gives the very same chain, so a lone host that is wiped starts as it always has. It is emptied and not deleted, because the packaged daemon cannot write `/etc/tagflow`.

A new cluster then needed every founder up once. [founding.md](founding.md) has how that ended.

## Tokens

A token is a shared secret in the chain, and keys one round trip of `Noise_NNpsk0`.

Keeping only a public key in the chain would keep tokens from hosts that later leave. With Noise KK that fails: whoever holds the responder's key can forge the first message, and every seed must hold it.
The alternatives needed a second round trip, and an answer to an address that nothing had authenticated. Hosts already trust each other with everything, and one could mint its own token, so the plain secret was kept, and the manual says to revoke tokens after a break-in.

An unknown token gets no answer, since the address to answer is sealed under it. A token's ID is a hash of its secret, so a slip is caught before anything is sent.

## New addresses

If only the chain could change an address, a cluster whose hosts all restart at new ones could never reach its root. So a handshake carries its sender's address, and the answer goes there. A session is used only once data has come under it, so a replay moves nothing.

Two machines with one key can then both get sessions. Each start asks the root for the latest epoch and claims the seat once, and a host that sees its seat taken afterwards stops. That ends the contest, but both can vote until it does.

That also let a cloned image throw a live host out. The root could refuse the new address while the old one answers, but the clone votes before it has asked the root. So each peer now tries the old address itself, for half a second and
three handshakes, before it gives the new one a session. What is left is an earlier machine that is paused or cut off just then. No peer can tell that from one that has died, and a host that has died must be able to return elsewhere. [one-key-two-machines.md](one-key-two-machines.md) closes that.

## The old procedures

`drain --wait` promised that the host could be stopped, so it now gives the host's votes away first. A plain drain does not, because a cluster of three would fall to two voters during every rolling restart.

Deleting a line and reloading still removes a host. But a removal is now final, and a file that was cut short would remove most of a fleet, so the reload is refused if any of the missing hosts answers.

`init --replace` gave one number to two machines, which is what vigils, `former` keys and mates tried to make safe. It is gone.

## Numbers

Host numbers first kept their 16 bits, and were lent again: the number that had rested longest went first, and a coflow recorded its epoch. That protected every coflow, but not a client that kept a number.
Its request has the very bytes of one that means the new holder. At 100 joins a minute the numbers go round in eleven hours.

| Option | Why not |
|---|---|
| An optional epoch in the submission | It protects only clients that send it |
| A required epoch | It stops every older client at the 65,536th join, and an engine learns its hosts' numbers at different epochs |
| Wide numbers in the API alone | Every status, error and record would need translating, as of its own epoch |
| **32 bits everywhere, and no number used twice** | Chosen. They last 80 years at that rate |

The guess that this would change the store was wrong: disks and messages hold numbers as varints. Only the ballot that stands for expired promises needed a migration. A first version added the source's high half to the envelope, for 32 bytes in place of 30.
On simulated links of 100 Mbit/s, five pinned means rose by 0, 2, 1, 0 and 5%. So only handshakes carry it, and a session knows its peer. A datagram of an unknown session has every host with that low half greeted.
Four checks for a number's new holder went, with the resting order and the epoch in each brief.

A front that was one epoch behind called a new host's number a bad manifest. It now holds such a call for a second. Asking the root would be exact, but would let any tenant cause writes there.

## Measurements

All are single runs of a development build, on three shared cores.

| Run | Result |
|---|---|
| 10,000 control planes in one process, 200 stable and 2% dead, with 100 joins and 100 leaves in a minute | The longest join took 2.1 s. Each host sent 8 datagrams a second. The cold start took 32 for each host. |
| The same, with 1,000 admitted at once | Every running host had them within 3 s. |
| 100 real daemons, two dead, with 250 joins in 150 s. One in ten was stable, and one in five vanished | A host had completed a stage 1.2 s after its start at the median, and 4.1 s at worst. All 3,674 stages and reads were right. |
| 57 real daemons at rest beside three dead | 22 bytes a second for each dead host, against a target of 10. Two thirds of that is the recall of one group that had all three as voters. |
| A transient daemon at rest, in a cluster of four | 26 MiB resident. |

## What a test found

| Fault | Mend |
|---|---|
| A seed's answer proves only the token. So a removed host could name itself with a new key, to a host that knocked with a revoked one | Under a token that the chain has revoked, only addresses are taken. Proving the seed's key instead would strand a host whose peers are all new |
| A host that was cut off reloaded a short list, found all others stopped, and removed them when the cut healed | The root's steward listens for each, as before an eviction |
| The front refused the repeat of a call that named a host which had since left | The steward refuses only new work |
| A late proposal of an earlier boot made the only machine with that key stop | It claims its seat back, and stops only if a peer also says that a twin answers |
| Any dismissal counted as having left, and a host with a second key was told that it was forgotten | Both now go by the seat |
| A listed host that had missed new keys or addresses never met its peers | Once it has lost touch, it tries its list and its chain in turn |
| A refused `hosts destroyed` had destroyed some of its hosts | Each call checks them all |

## A steward that is cut off

A reload's removals are granted only if the root's steward finds those hosts silent. A test then cut off the steward itself, which found four live hosts silent and had that chosen after the heal.
A steward that lacks a quorum at any look while such a removal waits now refuses it. One that hears a quorum can still remove a live host that is cut off and that the list lacks.

Such a steward also drops the changes of address that it holds. One from a dead boot used to be chosen after the heal, and the live host, whose peers then wrote to the wrong address, did not always hear of that in order to claim its seat back.

## Rival stewards

The soak's seed 502467 ended with two coflows "stuck" that were only asleep between two repeats of old calls. We first took it for a fault of the checker. But the trace showed that all five hosts had refused every
submission for 85 s after the last fault. They had lost power during the root's first write, and had then asked two different stewards.

At the first epoch a term answers nobody before its second write, which took about 75 ms with syncs of 24. A steward that was beaten rested for at most 39 ms, and then beat the other, about 3,000 times.
The rest now doubles with each defeat, up to 64 times, until that steward has answered a proposal. A chosen write would not do as the end, since first writes were often chosen.

## Five hangs

Each has a script in `tests/faults/stopping`, which failed before its mend.

| Hang | Mend | What else was considered |
|---|---|---|
| A host that had lost touch tried its stale list, and so took a replaced key again. A machine with that key got the chain | A seat lists its former keys | Going back to the chain sooner only shortens the window |
| A leaver at a new address was told at its old one that it was free | It greets a stable host each second, and the answer goes where it says | Recording its address would race with the entry that frees it |
| A wiped host was no longer draining, but still retiring | A host that is not draining takes its votes back | Draining it again would surprise whoever replaced its disk |
| A leaver's groups wanted a dead host for five minutes | Their movers ask for its eviction after 10 s. In a cluster of nine the script then takes 17 s | Moving onto the next best host needs more nominees, and leaves the group with a second move to wait for |
| A host with no seeds knew no host that ran | The cluster calls it, and it knocks there with a token from its own chain | See below |

The last cannot be mended for an empty disk, or for a chain with no good token. Such a host has only its own key and some public ones. Whatever secret it had left with the cluster, a host that was removed since knows too,
and that one could then pose as the cluster and have it send its files. So it waits, and names the caller's address for an operator to check.

## A cold start of ten thousand

Under 0.7.0 the test of 10,000 hosts found them unconfirmed after 10 s. Nothing was slow. It booted every voter of the root on an empty disk with a second epoch, which no cluster can tell from a wiped quorum, and that waits for `restore accept`. With 40 hosts too, none was confirmed in 100 s, and the error named that cause.

With a chain that the root has chosen, and the 200 founders on their own disks, all 10,000 are confirmed within the first 100 ms of simulated time. The first 10 s take 112 datagrams a host, against 32 under the old set-up before there were hints. How much of that is hints was not measured, nor was a cold start of real daemons.

The longest join still takes 2.1 s, and each host now sends 12 datagrams a second, against 8.
