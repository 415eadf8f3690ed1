# What 0.8.0 takes from the shelved work

**Kept: all of `2d06bebc`, and from `d7d1c3d5` each fix, test, speed change and page that stands without its features.**

## The problem

Two bodies of work never became a release. `2d06bebc` was set aside for one script, `verdict_drops_former_copy_for_silent_stand_in`, which read a flow before it had moved and never again.
`d7d1c3d5` is the tip of the work that followed, as one commit: its own commits, `b12c58ae` among them, did not survive. It has 23,000 new lines, of which about half are features: spares, hints between hosts, explanations, joined calls, `--others`, `StreamingExchange` and `tagflow estimate`.

Taking it whole and deleting the features was the other way. Spares reach into some forty files of the steward and the members, so each hunk was read and chosen instead.

## Taken

| Kind | What | Its entry |
|---|---|---|
| Wrong answers | Keepers store their latest time, which dates a lost quorum. A record that has gone back moves a flow only for a holder that knows its bytes, and calls no moved flow lost | [lost-quorums.md](lost-quorums.md), [soak-with-lost-quorums.md](soak-with-lost-quorums.md) |
| Hangs | Reads through a small host, beside a copy that cannot be proved, or as their reading is recorded. An offer between a flow's abandonment and its end. A wiped keeper's last register | The same, and [clearances.md](clearances.md) |
| Security | TLS on the API's TCP listener. Marks that turn the direction of text are escaped | |
| False failures | The local cluster under 1,024 descriptors. A busy steward that its keeper hears is not replaced | [random-failures.md](random-failures.md), [cold-sessions.md](cold-sessions.md) |
| Speed | The store's index in pages and its landing of writes, long bursts, sessions with companions, listed flows parsed and surveyed by pair, one encoding for many keepers, kept bodies that wait for room | [index-in-pages.md](index-in-pages.md), [long-bursts.md](long-bursts.md), [wide-stages.md](wide-stages.md), [taking-turns.md](taking-turns.md) |
| Pages | The shorter manual, and `.ci/slow` | |

Those entries describe `d7d1c3d5`, so they also name its features, and their figures are of builds that had them.

## Left out, beside the features

| What | Why |
|---|---|
| A group of six goes on without an [absentee](absentees.md) | Its own model has a counter-example within the guarantees, and it narrowed assumption A1 to exclude that |
| [Acknowledgements at leisure](quiet-stages.md) | Its own figures show no gain: 3.38 ms against 3.31 on a disk, and 2.53 against 2.41 in memory. It adds a state to every link |
| A transient host leaves a wide submission to a keeper | Without hints it waits for a keeper that is long dead. [Another design](cold-sessions.md#the-keeper-as-steward-again) has since replaced it |
| Five new excuses of the soak, and the judge's `MoveAtRisk` | Each needs a review of its own |
| The pages of figures | They are of a build with the features, laid out by a profile |
| One command for the packages, the chart on kubelets, and the tier's losses | They are new tools, or need spares |
