# Fewer datagrams for a stage, and the build that the packages hold

**Kept: acknowledgements that nobody awaits go at leisure, and the packages hold a build laid out by a profile. A lone stage of 100 kB then takes 0.78 of 0.6.0's time
and 0.75 of its CPU, where the aim was about half. The build gives most of that. Fewer datagrams saved a fourteenth of the wake-ups, and little else.**

[turns.md](turns.md) found a stage bound by fetching its code, and left two cures: do fewer things, and lay the code out. This tries both.
The first is `e677d3af` and `8bac2ea6`, which add about 400 lines with their tests.

## The count

Two senders and two receivers on eight hosts, with a wait for the verdict and a release. From a trace of every message with no LTO, in which the steward and the members were keepers.

| Step | Control datagrams | Least for the promises | Syncs | Why no fewer |
|---|---|---|---|---|
| Shares, with requests for promises | 3 | 3 | | |
| First reports, and promises | 6 | 1 | 4 | A vote needs [a trace at a quorum first](writes-of-a-stage.md#no-promises-for-an-issued-id-unsafe) |
| Last reports | 2 | 2 | 2 to 4 | P1 |
| The verdict and its votes | 10 | 6 | 6 | Four syncs would do, with [a worse tail](writes-of-a-stage.md#writes-to-a-quorum-only-a-worse-tail) |
| The verdict to receivers | 2 | 0 | | It saves the first read a round trip |
| The release and its votes | 6 | 6 | 4 | If members left before it was chosen, a lost minority would leave a complete coflow with no bytes |
| `Leave` and `Final` | 6 | 6 | | |
| Bare acknowledgements | 11 | 0 | | |

So 46 could be 24, beside the transport's 16. But those that can go are the cheap ones. A pass that only acknowledges took 20 to 150 µs, and one that joins, votes or leaves 150 to 600.
Sixteen syncs stay, and sleep about three times each, so a third of 0.6.0's 170 wake-ups is out of reach on this disk.

## The designs

| Design | Outcome |
|---|---|
| **An answer that is its question's only acknowledgement needs none at once, nor do `Leave`, `Final` and word of a verdict** | Kept, in `link/haste.rs`. A lost answer is repaired as soon as a lost question. A lone stage's last acknowledgements still go, after up to 0.1 s, unless its hosts talk again |
| Never acknowledge those | Not built. Each datagram that goes unacknowledged needs an awaited one before it, so a chain of three still ends in one |
| A receiver's first report and promise ride on its last report | Built in `e677d3af`, and removed in the commit before this entry. It saves two datagrams for each receiver, but moves the admission's work from beside the bytes to after them |
| Hold `Final` back for keepers that voted on the release | Not built. An idle steward would wake once more, and a status just after a release could start a term |
| **Late votes on a verdict no longer count as answers to the release** | Kept. They had brought both spared keepers in |
| **The verdict's answer leaves before the word to receivers; no thread wakes for a source that closes within 10 ms; a busy host waits for no disk's figures; a write is encoded once** | Kept, and not timed apart |

The riding reports were switched stage by stage in one cluster, on overloaded cores with no LTO. The 5th, 25th, 50th and 75th percentiles of over 800 stages were 6.88, 11.06, 16.08 and 22.5 ms without them,
and 7.16, 11.19, 16.51 and 23.6 with. That is near the noise, but the table below leans the same way, and time matters more than 2% of the CPU.

## Figures

32 quiet virtual EPYC cores, fat LTO, ordinary priority. Medians of 160 stages, with one cluster for each build, in turn: ms; CPU ms; wake-ups. Stages came a few ms apart, which lets acknowledgements ride.
**All rows after the second still had the riding reports.** One build gave 3.01 and 3.15 ms in two clusters, so 5% is noise.

| | On a disk | In memory | Open, add and seal, on a disk |
|---|---|---|---|
| 0.6.0 | 3.85; 10.27; 170 | 2.54; 7.04; 73 | 7.85; 20.5; 351 |
| Before these changes | 3.31; 9.33; 153 | 2.41; 6.66; 71 | 7.02; 16.6; 272 |
| With them | 3.38; 9.09; 142 | 2.53; 6.63; 65 | 6.79; 16.1; 263 |
| **And `packaging/optimize`** | **3.01; 7.69; 142** | **2.13; 5.46; 65** | **6.35; 14.3; 262** |
| That, with blocks that never ran split off | 3.06; 7.92; 142 | 2.09; 5.42; 65 | |
| No profile, and mimalloc preloaded | | 2.43; 6.43; 65 | |

Two builds that counted more code as hot had not ended when the others had. We had guessed that the link's changes would save a tenth of the CPU, and on busy cores with no LTO they did: 12.4 ms for 13.9.

One run each, at full size:

| | 0.6.0 | No profile | `packaging/optimize` | Target |
|---|---|---|---|---|
| `volleys`, seed 8801: mean, smallest quarter and p99, ms | 15.6, 5.4, 43.0 | 14.9, 5.2, 41.3 | 14.4, 4.8, 41.9 | A mean of 10.9 |
| Its CPU, s/GB | 3.74 | 3.48 | 3.33 | |
| Small stages a second on two cores, in overload | 1,010 | | 1,369 | 2,020 |
| Their mean at 600 a second, ms; CPU ms | 7.4; 3.08 | | 3.9; 2.45 | |

No other case ran with the profile. Its training has bulk too, but whether that gains or loses is not measured.
The instrumented build is linked with thin LTO, and the whole took 15 minutes. The container's recipe does not use it, since no container could be built to try it.

## Waits that end together

A thousand waits on one coflow each asked for a status at the same instant, and other calls queued behind them. Now sixteen ask at a time.
Other stages' p99 beside them was 5.4 ms, for 4.7 with none and a target of 20. The worst of those 142 stages took 48.5 ms, and the waits' own p99 was 1,080 for 1,000.
The earlier 32 ms was on busy cores with no LTO, so this change's own gain is not known.

## Open, add and seal

They take twice the one call, for a target of 1.3. Five rounds of the keepers are in a row: the opening's promises and write, the batch, its sums and the verdict. One call has one. Each further round costs about a quarter of that call.

| Design, on paper | Why it was not built |
|---|---|
| The request for promises carries the opening | That is Fast Paxos. Two fronts can split the keepers, so it needs five of six, and the views that the design for issued IDs lacked. It saves one round of the three that must go |
| Senders sum while the batch is written | It saves six syncs and no time, since the bytes then wait for both |
| Share the first batch early, and let a later term change the ticket | It helps only a coflow with one batch, which could have used one call |
