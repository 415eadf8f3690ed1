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
