# The register behind admission and verdicts

## The problem

A verdict must survive the loss of any host, with no coordinator, and a keeper may come back from a
snapshot that looks exactly like a restart. Majority Paxos gives two verdicts then: A and B accept
"complete", B goes back in time, and B and C accept "failed".

## Options

| Option | Why not, or what it costs |
|---|---|
| Majorities, and treat every restart as amnesia | After a power cut nobody may vote. Not built |
| Majorities, and catch up each coflow after each restart | Every restart takes a keeper's vote away until each register is fetched, from peers that may be catching up too. Kept only for three hosts, where nothing else works |
| Quorums that overlap in two: 3 of 4 | No catch-up is needed for safety. Only one keeper may be down |
| The same, 4 of 6 | Two may be down. Half as many keeper messages again |

Four keepers (a9b6495) against six, simulated on the rack workload, seeds 1 to 3. In the outage,
hosts 3, 11, 22 and 40 lose power from 15 s to 25 s, and the mean is over the 33 to 51 stages that
arrive then and name none of them.

| | Four | Six |
|---|---|---|
| Mean, no faults, ms | 619, 584, 485 | 617, 583, 485 |
| Control-plane bytes, MB | 6.8, 7.0, 7.3 | 8.0, 8.2, 8.5 |
| Bystanders' mean in the outage, ms | 1,002, 619, 231 | 775, 451, 233 |

With four, one bystander in two of the three seeds had two dead keepers and waited for them. The
samples are small, but they agree with the arithmetic: with 4 of 48 hosts down, 3.0% of IDs lose a
quorum of four keepers and 0.4% a quorum of six. Six cost 17% more control-plane bytes and no time,
so six it is.

## Who proposes

The first plan made the first live keeper the steward, so that any host could find it by hashing.
That puts a hop before the first share and another after the verdict. Making the admitting host the
steward removes both, and costs a redirect when some other host is asked. Built both ways (the first
keeper is ba36608), on the same three seeds:

| Steward | Mean, ms | Median, ms |
|---|---|---|
| First keeper | 621, 587, 489 | 137, 120, 120 |
| Admitting host | 617, 583, 485 | 131, 120, 109 |

That is under 1% of the mean, less than expected from two hops through busy queues. It also means
that a steward stays one until it fails, so nothing moves back when a keeper returns.

A fast path with no prepare was considered and dropped. A host that forgot its past cannot own a
ballot, and the prepare is hidden anyway: it runs while members open their sources. Holding the first
write until they have answered turned out to be free too, and lets a refusal leave the ID unused.

## What the model check found, and what it could not

The exhaustive search of the acceptor and vote counter passed on its first run (up to 4.6 million
states a case), and finds a violation for each safeguard taken out. Every real bug was in the roles
around it, and came from scenario tests, the soak, or real runs:

| Bug | Found by | Fix |
|---|---|---|
| A keeper with a superseded value took over for ever, because a term that found "not admitted" wrote nothing. It is the likely cause of two real runs in which control traffic took 37% of a link, which did not recur | Soak (1 seed in 60,000), real faults | Write the empty value back |
| New hosts voted an ID unused before they had heard of the old keepers | A test that grows a cluster to 40 hosts | A newcomer first asks older hosts for the previous list |
| Replacing hosts in turn lost released verdicts, which have no steward to repair them | Scenario test | An empty disk is restocked by its peers |
| The count of handovers reached 0 before that repair was whole: live registers were left out, a restart forgot the repair, and an answer to an earlier boot was accepted | Soak, once it wiped hosts by that count | Copy live registers too, store "repaired" last, number each question |
| One slow term counted the promises of two replaced hosts, each made before its repair | Soak | Make no promise during the repair |
| Shrinking 3 to 2 to 1 lost a record that the last host had missed | Soak | Pass records to all keepers, and wait for a receipt |
| A cut-off steward kept answering for a decided coflow while another let its lease expire | A check written from the docs | Confirm the term after a second, and add that second to the next term's lease |

The wrong guess behind most of these: that overlapping quorums make catch-up unnecessary. They make
one loss safe. An operator replaces hosts one after another, so the allowance has to be restored,
and the operator has to be able to see when it is.

## Expiry

A low-water mark that follows the wall clock is poisoned for good by one jump ahead. This one rises
only to the time of an ID that the keeper really dropped, after holding it by the monotonic clock.
The mark alone was not enough on paper: a steward that slept through the expiry could write to
keepers that had forgotten their promises. The stored floor closes that, and the search confirms both
the hole and the fix.
