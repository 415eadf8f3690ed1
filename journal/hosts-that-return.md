# Hosts that return after the cluster has given them up

## A destroyed host that runs again

The manual said that any such host could lose a verdict. That is true only of a quorum.

A move that excuses destroyed voters seals a quorum of the others, or all of them if they are fewer. So the destroyed and the unsealed together are fewer than a quorum, unless the destroyed alone are one. They can choose nothing,
and whatever they chose before has a sealed voter that carries it on. `fewer_than_a_quorum_of_declared_hosts_may_run_on_and_change_no_verdict` plays such counts among 2, 3, 4, 6 and 9 hosts.

To declare a quorum is refused until an operator accepts a restore. If that quorum is only cut off or paused, no refusal or wait can stop it, or let the survivors tell a cut from a loss:

- **On its side,** it sees a minority that is silent. The table of what may fail lets it go on for any time, so to refuse there is to let no host be down.
- **On the operator's side,** the survivors see just what they would if it were destroyed. To refuse everything there is to have no recovery from a lost quorum. Any wait is beaten by a longer cut.

That weighs only a refusal of everything. The survivors already answer `conflict` for older IDs with no settled verdict, so only a new ID can get two verdicts. A narrower refusal is built:

- The chain records the acceptance under which a quorum was declared. IDs that are issued from then on bear its mark.
- A cluster refuses a mark that is not its own.
- The groups that lost a quorum refuse, for good, issued IDs with no mark.

| The mark | Why not, or what it costs |
|---|---|
| Another seed for the 24 bits that show an ID to be issued | One own ID in 17 million would pass for foreign, in every cluster |
| A longer hash | It takes random bits, and two issued IDs could meet |
| A date centuries ahead | The old side refuses that already, but tombstones are ordered by date |
| **Version 8, with the acceptance as the hash's seed** | Chosen. Only a cluster that has given up a quorum shows it, and 0.6.0 refuses it too |

It costs nothing within the table of what may fail. An issuer whose chain lacks the declaration gives an ID that gets `conflict`.

We first refused clients' own IDs for good too, which closes the last second verdict. But a true declaration would then break such programs for ever, to guard against a false one. So they return after a day, and **for them A3 is a choice, and not a proven limit.** Each side also keeps its own leases.

One more option was left out: to stop the older side when it hears of the accepted restore. One host that is accepted by mistake would then stop its whole cluster.

## A forgotten host, and one that joined after a restored backup

Both are refused, and delete nothing. But the refusal told the operator to delete the data. It now says that the flows are still there, and names [`tagflow rescue`](rescue.md).

| Option | Why not |
|---|---|
| Forget no evicted host | A pool of short-lived machines would grow every host's chain without bound |
| Refuse joins in place of forgetting | Such a pool would stop after 16,384 machines |
| Let it claim its number with a token | The chain no longer has its key, nor knows whether it was removed. After a restore the number may be another machine's, and no restored record names the host, so it could serve nothing |

**Cost.** Their flows stay unserved, as those of a lost disk. A host is forgotten only behind 15,000 later ones that are evicted and have not returned.
