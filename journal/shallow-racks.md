# A shallow link to the core

**Kept: loss at a rate that the link has delivered before raises the rack's limit. A rate that was found only once is left four times as fast.**

## The problem

With queues of 64 KiB at 1 Gbps, two bursts that meet overflow at any load. Each loss cut the rack's limit, which so never rose from its first guess. The mean in racks was a quarter longer than in 0.2.0, which has no limit.

## Options

Simulated: 24 hosts at 1 Gbps in racks of eight at 4:1, with those queues. With usual ones the mean is 60 ms.

| Mean in ms, and bytes lost | Two seeds | Four seeds | Those with [cubic's law in the core](beside-tcp.md) |
|---|---|---|---|
| Before | 113, 7% | 112, 7% | 100, 5% |
| No limit | 90, 35% | | 76, 12% |
| The limit told the link's rate | 72, 17% | | |
| A limit of all the proven rate, not 91% | | | 82, 6% |
| A limit on the bytes that arrive, not those sent | 85, 12% | | |
| `HASTE` alone | | 106, 8% | |
| The allowance for stray loss alone | | 76, 14% | 71, 7% |
| That and `HASTE`, with half the `GAIN` | | | 84, 5% |
| **That and `HASTE`** | 75, 14% | 71, 14% | 69, 7% |

The last column had a form of that law which halves the limit. With the form that was kept, the last row is 66 ms and 8%.

The allowance cannot stand alone. In racks of four the traffic swings within a round, so real overload looks stray, and a tenth of the bytes were sent again. With cubic's law it is 2%.
The other constants of `stray.rs` were not varied.

## What is left

At 25 Gbps a queue of 256 KiB holds one burst, and the mean is 1.6 to 1.8 times that with usual queues, in racks or not. Shorter bursts would cost CPU on every network.

## One long stage, and a test that passed by luck

A test asked that one stage of 2 s keep such a link 87% busy, on one seed. When the membership changed the random stream, it failed. Over 24 seeds the stage takes 2,539 ms in 0.4.0, 2,545 just before the
membership and 2,479 with it, and only two to four seeds meet the limit. Without the allowance it takes as long. So the allowance helps a mix of stages, and has never helped this case.

A slow run holds the link at 72% and loses 1.7%, which is under `USUAL`. Each loss starts the calm again, so the limit probably never rises past what it first found.

| Tried, on six to ten seeds | Mean in ms | Sent again |
|---|---|---|
| As it is | 2,498 | 2% |
| `USUAL` 0.005, and twice the `GAIN` | 2,337 | 4% |
| A cut starts the calm again only once the limit is 1.1 times the proven rate | 2,269 | 2% |
| The same at 1.25 times | 2,150 | 10% |

Only the last meets the limit on every seed. With usual queues it slows a light stage beside a heavy one from under 520 ms to 727, so none was kept. The test now takes five seeds, and is expected to fail.

## One round was taken for proof

**Kept: no round is more than a sixteenth of the evidence for stray loss.**

A tenant beside another's pieces from its own hosts took over 2.5 s on 2 of 110 seeds, and on none with 0.6.0. That looked like a regression, but the rack's code had not changed: other timing drew other seeds.
A trace of the reports showed the cause. The first flood proved a rate that was a fifth too high, so the next round had "room", and its late losses were all the evidence. The allowance went to its most at once.
The link then stayed full, where nothing is measured, and lost 7%. Receivers' loss limits divided it instead of the reports. The same fault let a light stage take 800 ms for 420.

| Simulated; times in ms | Before | Kept |
|---|---|---|
| That tenant, 110 seeds: worst, and those over 2,300 | 2,519, 4 | 2,218, none |
| A light stage beside a heavy one on the link from the core, 60 seeds: worst | 793 | 489 |
| The same on the link to the core | 489 | 509 |
| One stage with 10% loss, 29 seeds: mean and worst | 2,764, 6,903 | 2,733, 3,993 |
| A rack's first 4 s of mixed stages with queues of 64 KiB, 24 seeds: mean, and sent again | 244, 4.8% | 259, 4.0% |

The last row is the price: a shallow link takes some more rounds to be known. On six seeds of it, which took 226 before:

| Tried | Mean | Why not |
|---|---|---|
| A round is a 64th of the evidence | 262 | Slower to learn |
| Nothing counts while a cut settles | 256 | One round after that still decides |
| Nothing counts near a rate that was found only once | 234 | A light stage still took 861 |
