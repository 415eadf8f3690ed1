# Where a wide stage's time goes

**Kept: listed flows are converted as they are parsed, and sized up by pair of hosts. The transport hears of 64 bundled flows' syncs in one hold. The aims for `blocks` are not met.**

## The timeline

This is `blocks` at full size on 8a338c7d: seed 715, 32 virtual EPYC cores, thin optimisation, every byte checked. The mean was 39 to 44 ms in four runs with under 1% of the time stolen.
Pooled TCP took 65, the fluid ideal 25.3, and the simulator, whose hosts take no time, 28.3. The table has means in ms, from the quickest run.

| Step | 125 stages of 115 flows | 125 of 1,182 | 10 giants of 80 |
|---|---|---|---|
| The client, until the call's handler | 0.7 | 0.9 | 0.6 |
| Upload | 0.0 | 0.4 | 0.0 |
| Parse | 0.1 | 1.5 | 0.1 |
| Convert, pack and cut | 0.1 | 1.1 | 0.1 |
| Until the median member has its share | 1.0 | 1.5 | 0.8 |
| Until its flows are in the transport | 0.7 | 0.9 | 0.7 |
| The last receiver's link carries this stage | 0.6 | 9.7 | 247 |
| It carries smaller ones | 0.1 | 13.6 | 86 |
| It carries larger ones | 1.5 | 2.7 | 12 |
| It idles | 1.5 | 3.8 | 35 |
| The last sync | 0.6 | 1.2 | 0.5 |
| The report | 1.2 | 1.0 | 0.3 |
| The verdict and the answer | 2.1 | 2.5 | 1.2 |
| **All** | **10.4** | **40.6** | **384** |
| The ideal | 0.9 | 24.9 | 334 |

That run let giants keep 2 quanta beside [due bytes](due-bytes.md), where they keep 5. The others each had one switch too.

**Work in a row for each flow is about 2.3 ms of the mean, of a gap of 14.** About 6 ms are hops that every stage makes, and about 6 are time in which a link does not serve the best stage.
We had expected the flows to be most of it. Grants never waited for the disk. The roofline of the parse is 0.16 µs a flow on Zen 4, which is what the JSON library takes to skip the text.

## Options

| Option | Outcome |
|---|---|
| **Convert as it is parsed, size up by pair, and weigh the body by counting** | Kept. Parsing and packing 1,180 flows fell from 2.4 and 2.7 ms to 2.0 and 2.15 |
| **64 bundled syncs in a hold, from 16** | Kept. Their last sync fell by 0.1 ms, which is within the noise |
| Parse on four threads | No gain for a lone stage of 2,004 flows: 13.1 ms against 12.9. A probe, which started its threads for each call |
| Parse on the API's thread, with no hand-off | 12.4 against 12.9 with flows of 1 kB, and 23.0 against 21.4 with 36 kB. Not kept |
| Borrowed types for the parse | 0.28 µs a flow against 0.35, for a second copy of the schema. Not built |
| Write the manifest to the keepers at once | The verdict took 2.0 ms against 2.1. Not kept |
| A window of 16 quanta, or bulk threads at nice 10 | 41.8 and 42.0 ms, which is noise. Runs of the allocator's settings were spoilt by stolen time |
| A window of 3 quanta, simulated | Small stages gain 1.0 ms, and giants lose 30. The mean rises from 28.3 to 28.7 |
| One item for each pair in the member, the port and the transport | Not built. Joining in the client bounds it: 7.4 ms against 12.9 for 1 kB flows, and 20.2 against 21.4 for 36 kB |

## The result

Fresh seeds at full size, with thin optimisation and every byte checked. Each cell is one run: the mean in ms, and CPU-s/GB. A star marks over 3% of stolen time.

| Seed | Pooled TCP | 495d06da | Without these changes | With |
|---|---|---|---|---|
| 9101 | 128*, 3.52 | 73*, 3.66 | 79.7*, 3.35 | 40.7, 2.67 |
| 9102 | 63.0, 2.56 | 128*, 3.79 | 35.5, 2.58 | 34.8, 2.64 |
| 9103 | 79.2, 2.57 | 55.2, 3.46 | 42.0, 2.70 | 40.3, 2.69 |

So the mean is 0.73 of 495d06da's in the only calm pair, where the aim is 0.6. The gain on TCP is 1.8 and 2.0, for 1.03 and 1.05 times its CPU. These changes account for 2 to 4% of the mean.
Lone stages of 2,004 flows did not show even that: 23.0 ms became 21.4 with flows of 36 kB, and 12.1 became 12.9 with 1 kB, on a machine with much stolen time.
There a stage of 100 kB took 4.7 ms beside a giant and 6.0 alone, which is too noisy to give a ratio. The simulated mean stayed at 28.33 ms.

With [the store's note of what it has read ahead](reading-small-flows.md), this added 517 lines and deleted 85.
