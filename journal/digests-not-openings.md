# Comparing digests, and never openings

## The problem

A host that had finished its work could fail a coflow by dying. Five earlier fixes each covered one case ([1](bugs/finished-receiver-fails-coflow-after-takeover.md), [2](bugs/restarted-receivers-summands-are-dropped.md),
[3](bugs/receipt-verdict-loses-intact-flows.md), [4](bugs/busy-log-hides-receipt.md), and the noted tallies), and three Rust tests and two scripts still failed. They had two causes.

- The verdict compared *tallies* of the stamps under which flows were offered and saved. A second opening has other stamps for the same bytes, so every receiver had to hear its offer, dead ones included.
  The tallies were also one total, so one reopening anywhere ended the excuse for every silent sender.
- The steward kept only the total of the summands, so it could not take one member's back. Any reroute or restart had it ask every receiver for all of them again.

## The rule

A later opening offers nothing until the log has its sum. A source with no entry therefore has one version, and any other is compared with its receivers' digests, from a report or a receipt.
The steward keeps each receiver's summands apart, and a receiver's list replaces its last.

That deleted the tallies and their pages in the log, the stamps that a receiver stored with its proofs, the receipts of senders, the chain of totals by which summands were kept in step and the early mending of them,
and the three ways in which a verdict by receipt had its host prove copies.

| Considered | Why not |
|---|---|
| Let the opening offer at once, and have receivers say which sources had later stamps | It is as safe. But receivers and receipts would need a set of sources each, and a sender that died with its steward a moment after its last flow would still fail the coflow |
| Offer only the flows that receivers ask for, as first planned | Receivers do not know who sends a flow, so the steward would have to prompt them all, which is three more hops. The offers are also how a live receiver finds that a stand-in has other bytes. So all flows are offered, and the steward has offers to a silent, finished receiver withdrawn |
| Let a restarted sender open only the sources that are asked for | It must open them anyway, to check the files that several batches share. Its share has the known sums instead, which also lets it read a file that stays open |
| Delete the questions about a silent sender's flows, as first planned | An open coflow must still know whether that sender has work left. They now only count |
| Delete the checks that the steward orders, as first planned | An old disk can bring back a former sender's bytes. They are now ordered only when sums differ, and only of the senders concerned |
| Put the receiver's sum in each call for readings | A call can wait in a queue while later reports arrive, so the steward could not tell which was newer. A report ahead of the call, on the same stream, needs no order of its own |
| Compare before the seal too | It sorts all summands, which would be quadratic for a coflow of many batches. Live receivers compare at each offer anyway |

## What it costs

- A later opening waits for one write, and with no quorum it sends nothing. A first opening is unchanged.
- The steward holds 24 bytes for each flow of a narrow source, where it held a table entry for each source. That is 96 MB at the limit of 4,000,000 flows.
- The log gains an entry for each write of reopenings. A sum that it has is not written again.
- A coflow that was undecided at the upgrade has no entries for its earlier openings, so each of its sources needs one. Its senders all restart then, and one that stays dead fails the coflow.
  Its receipts are dropped, since their writer did not take them back for readings of wide sources.

## What is left

- A receiver and its steward both die before the receipt is chosen. Nobody alive knows that the flows were saved, so `host_lost` is right.
- A finished receiver is dead, nobody has the sum of one wide source, and another wide source was opened again. Only the total could prove the second, and it lacks the first.
- A verdict by receipt waits for the host timeout, so that a client can still reroute.
