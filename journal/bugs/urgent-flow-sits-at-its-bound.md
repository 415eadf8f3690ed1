# An urgent flow sat at its bound, and a change of a few bytes pushed it over

**Found by** work on the leases, when `the_senders_that_hold_its_receivers_credit_make_way_for_an_urgent_flow` failed in the simulator:
295 ms against 224 alone, where 1.3 times is allowed.

**Cause.** The test first fails at `96d3524e`, with 294 ms where its parent has 290. That commit changes what shares carry and when a draft's timers fall, and nothing in the transport.
We did not trace which of those moved the run, since the seed moves it as much: over twelve seeds the ratio was 1.274 to 1.317. So the system was at the bound, and passed by chance.
A receiver told only the senders that held its credit of a rush. While it crawls, as it does for a second after each urgent flow, it has few grants out, so most of its neighbours went on filling the queues.

**Fix.** It also tells up to eight senders that wait for its credit. The test is unchanged.

The test's workload, on seeds 1 to 12:

| | Urgent flows over their time alone: mean, worst | The load, in ms |
|---|---|---|
| Before | 1.291, 1.317 | 2,265 |
| **Eight waiting senders are told** | 1.268, 1.282 | 2,259 |
| That, and again at the last byte | 1.242, 1.254 | 2,254 |
| Bursts of one datagram while making way | 1.262, 1.277 | 2,246 |
| `CRAWL_QUANTA` of 3 | 1.231, 1.259 | 2,357 |
| `CRAWL_QUANTA` of 2 | 1.146, 1.170 | 2,707 |
| A stop of 12 quanta | 1.294, 1.314 | 2,327 |
| The last rush 4 quanta earlier | 1.295, 1.319 | 2,266 |
| `HEADROOM_QUANTA` of 8 | 1.291, 1.317 | 2,266 |

Telling them again at the last byte is the next step, but needs a bound of its own, since a stream of tiny flows has a last byte with each. Short bursts cost control bytes.

**Wrong guess.** We first suspected `1f0faec7`, which changed the search for a flow. The times are the same to the digit with and without it.

**Cost.** Up to eight more messages for each rush, and those hosts' lower priorities stop, within their own budgets. Larger clusters stay near the bound:
among 12 hosts the mean goes from 1.307 to 1.297, and among 24 from 1.306 to 1.283. The load is about 1% sooner in both. None of this was timed on real daemons.
