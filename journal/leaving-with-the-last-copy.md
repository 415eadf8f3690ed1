# A host leaves only when it is excused

## The problem

`tagflow leave` judged by itself whether its host was needed: it was, while it held flows or a coflow had no verdict. That was wrong in both directions.

- A sender left a complete coflow whose only receiver was dead, and took the last copy with it. The first fix waited only for repairs that had begun.
- An open coflow kept a host until its verdict, which may be hours away. A failed one kept it until the release, and so did a lot with one flow that was lost for good.

Only the steward can know either. So a host now asks, and stays until the steward *excuses* it. `steward/crew/holders/departures.rs` and `handover.rs` have the rules.

## Senders

| Option | Result |
|---|---|
| Wait while the status shows `at_risk` | Not built. A death takes up to 7 s to show, and `leave` takes milliseconds. With one copy the wait would also never end |
| Copy the sources to another host | Not built. It moves every byte that a host has ever sent, though nearly all are safe |
| **A holder vouches for each flow, after the request** | Chosen. It costs a round trip when all is well. A lot that nobody vouches for gets a holder from the sources, which ends the wait |

A holder vouches for one sender's flows and not for its lot. Otherwise one deleted source would keep every other sender from leaving.

## Receivers of coflows that are not complete

Their lots have no recorded sum to prove a copy by.

| Option | Result |
|---|---|
| The steward reroutes the receiver by itself | Not built. A stand-in without room, or a sender that has gone, would fail a coflow that was going to complete |
| Report the leaver as trouble | Not built. It helps only an owner that watches, and adds a kind that released clients do not know |
| Record the saved flows and their sum in the register | Not built. A half-done lot is up to a range for every two flows, in every later write |
| **Feed a copy as for two copies, and compare the two hosts' counts and sums** | Chosen. The register gains nothing new |

The leaver deletes nothing, since it can find more saved flows at its next start. Its excuse names its sum, and lapses if that changes.
The same comparison lets a host leave a complete lot that has lost a flow. The control plane cannot tell damage from a disk that is only missing, so the daemon keeps the host while the store doubts a disk.

A coflow with two copies is left out, because its verdict promises two hosts that are there.

## What failed

An independent test found two losses in the older rules.

- The verdict counted a receiver that was known to be dead as one of two copies. Both holders must now have spoken within a second of the last copy, and are asked if they have not.
- A spare copy was dropped for a receiver that had returned, on the word of its index, and one of that receiver's flows was damaged. Keeping the newest copy would have been simpler, but readers expect
  flows on their receiver. So an older holder reads its lot back before a newer one goes.

Two more were in the new ones. A holder vouched by its index too, and now reads the leaver's flows back first. And a receiver that had left was shown as trouble, whose reroute deleted the copy that it had handed over.
It is now no trouble, and that reroute is refused. Feeding the stand-in from that copy would be better, and is not built.

The soak failed 10 of 3,000 seeds with copies, and about one in 1,000 after the first fix. These were the causes.

| Symptom | Cause |
|---|---|
| A repair never ends. This was most of them | A receiver turns away a sender that was rerouted, and that host had since got the second copy. Proven bytes are now let in |
| No verdict | A copy's last flow came before the order that named it, so the copy never reported |
| No verdict | A holder restarted, and later found damage in a flow that was still on offer under its last boot |
| A copy stays until the release | A reroute had emptied its lot under an earlier steward, so the next had no view of it |
| `at_risk` in a healed cluster | An idle steward noticed a change of racks only at the next call |
| Bytes stay for good | A host supplied its own loan after that had ended |
| The wrong host is blamed | A holder whose reads failed took the other for unreachable |
| A call hangs at a host that has left | The daemon refused only new calls. The soak had hidden this by giving such calls up |

## No word older than the question

A second independent look found more, and most had one cause: a decision rested on something that was said before the question arose.

| Symptom | Rule now | What else was considered |
|---|---|---|
| A sender left with the last copy, since a holder remembered that its source had once been missing | A holder forgets what sources have said when a departure begins, and asks again | |
| A new steward showed no `at_risk` for 0.7 s beside a dead holder | Only a holder that has answered its last share counts. The status waits for that | Showing such holders as `silent` at once would have had clients reroute them at each takeover |
| `drain --wait` returned after its host had taken another batch | The command looks at the coflows last, and a leaver whose copy is behind is trouble | Refusing the batch would fail a plain coflow that can complete |
| A drained host took a reroute, and became a saved batch's only holder | It refuses that as it does a batch. The coflow fails, and the former receiver keeps its flows | |
| A coflow waited for a receiver that had left, to take a stand-in's other bytes | That receiver is trouble, but only while the sums differ and its lot has a flow of a reopened source | Any reroute of a sender would have dropped copies that were right |
| A failed coflow's partial copy denied a saved flow | A copy denies a flow only if the steward knows of no holder that may have more | Dropping the smaller copy. Counts do not show that its flows are among the other's |
| A read anywhere waited for ever for a dead receiver, and gave up on a cut after an eighth of the host timeout | Both end after the host timeout | |

The soak added three faults of the product.

| Symptom | Cause | Mend |
|---|---|---|
| `data_lost`, while another holder was sending the flow | The request had passed over that holder while it was silent, and the source's answer came after its return | No source's answer counts for 3 s after such a return. Numbering the requests would be exact, and changes five messages |
| No verdict | A copy found a flow damaged, and its request overtook its acknowledgement. The supplier ignored the one, and ended its offer on the other | A flow that is asked for while on offer is offered once more |
| Submits wait up to 16 s after a long cut | The root's steward gave up in silence, and the proposers' pauses had grown | It tells them, and forgets its defeats when a voter is heard again |

Two failures were the soak's own. It counted a repair's time from the last fault, though a read had only just found the damage. And it allowed no lot to wait for a quota that was still full.

The directed tests for the first two rows pass without their mends, so they guard neither. The first row's seed failed with the mends switched off, and passed with them. The second rested on its trace alone, until its test made the supplier's control plane hear of acknowledgements 20 ms late. It now fails without the mend.
