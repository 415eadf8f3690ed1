# Hosts that return after the cluster has given them up

## A destroyed host that runs again

The manual said that any such host could lose a verdict. That is true only of a quorum.

A move that excuses destroyed voters seals a quorum of the others, or all of them if they are fewer. So the destroyed and the unsealed together are fewer than a quorum, unless the destroyed alone are one. They can choose nothing,
and whatever they chose before has a sealed voter that carries it on. `fewer_than_a_quorum_of_declared_hosts_may_run_on_and_change_no_verdict` plays such counts among 2, 3, 4, 6 and 9 hosts.

To declare a quorum is refused until an operator accepts a restore. If that quorum is only cut off or paused, no refusal or wait can stop it, or let the survivors tell a cut from a loss:

- **On its side,** it sees a minority that is silent. The table of what may fail lets it go on for any time, so to refuse there is to let no host be down.
- **On the operator's side,** the survivors see just what they would if it were destroyed. To refuse everything there is to have no recovery from a lost quorum. Any wait is beaten by a longer cut.

That does not prove that no refusal would prevent the wrong answer, since it weighs only a refusal of everything. **So A3, the operator's word, is a choice here, and not a proven limit.**

The survivors already answer `conflict` for older IDs with no settled verdict. By reading, the second verdict in A3's test comes from one new ID, which the survivors issue and the old side also admits. A narrower refusal is left to try:

- IDs that are issued after the acceptance carry its mark.
- A cluster refuses a mark that it does not know.
- The survivors refuse all other new IDs for good.

It would seem to cost nothing within the table of what may fail. Its price is clients' own IDs, after such a recovery. It has not been built, and no test shows a wrong answer that outlasts it. The likely one is a release or a lapse on one side, while the other still serves or renews.

One more option was left out: to stop the older side when it hears of the accepted restore. One host that is accepted by mistake would then stop its whole cluster.

## A forgotten host, and one that joined after a restored backup

Both are refused, and delete nothing. But the refusal told the operator to delete the data. It now says that the flows are still there, and to keep them until their coflows have run again.

| Option | Why not |
|---|---|
| Forget no evicted host | A pool of short-lived machines would grow every host's chain without bound |
| Refuse joins in place of forgetting | Such a pool would stop after 16,384 machines |
| Let it claim its number with a token | The chain no longer has its key, nor knows whether it was removed. After a restore the number may be another machine's, and no restored record names the host, so it could serve nothing |

**Cost.** Their flows stay unserved, as those of a lost disk. A host is forgotten only behind 15,000 later ones that are evicted and have not returned.
