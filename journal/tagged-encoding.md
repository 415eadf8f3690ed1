# A tagged encoding for control messages and records

**Problem.** Postcard stores fields by position, so after 0.3.0 no type could change. Each new field was appended by hand, in two matches of about 100 lines together, or was disguised as something that 0.3.0
could read: a receipt as rows of flows, proofs as fingerprints, "present" as `Vacant`. The fixes for 0.5.0 change most of these types, and its upgrade may stop every daemon once.

## Options

Only the chosen one was built. The others are from their documents, or from what we knew of them.

| Option | Why not |
|---|---|
| Keep postcard and its additions | It is the cause |
| Protocol buffers | Every type would need a second one beside it, with optional fields and no tuples or generics, and a conversion |
| A format that names its fields, through serde | A report has 15 fields and about 70 bytes, so names would be most of it |
| CBOR maps with integer keys | One more byte for every field, and it only gains the removal of a field at no cost |
| **CBOR arrays, by minicbor's derive** | Chosen. A field's tag is its position, so it costs nothing, and a struct costs one byte |

Manifests stay in postcard, since a repeated submission must have the digest that it had. So do keys, link headers and the transport's frames.

## What it costs

The golden messages, in bytes. Their numbers are small, which flatters postcard: a real tally's sum took up to 19 bytes there, and takes 17 here.

| | 0.4.0 | Now |
|---|---|---|
| A call | 49 | 57 |
| `Prepare` | 31 | 42 |
| `Accept`, with a record and an entry | 154 | 200 |
| `Accepted` | 23 | 29 |
| A report with every field | 74 | 131 |
| A share | 175 | 220 |
| A stored slot, with its key | 164 | 186 |
| A stored last record | 154 | 174 |
| A tombstone's page | 23 | 27 |

**One failed attempt.** Admitting a shuffle of 100 by 100 took 49,136 bytes, and at first 71,494, over its test's bound of 60,000. CBOR needs two bytes for a number from 24 on, and each share lists 100 hosts and 100 levels.
Those two lists are now postcard within CBOR, and it takes 54,268.

Control bytes as a share of the worst link, in `scripts/holds.py control`, which has the costliest workload that we know. These are simulated.

| Link, racks | Seed | 0.4.0 | Now |
|---|---|---|---|
| 100 Mbit/s, none | 11, 12, 13 | 1.03, 1.14, 1.20% | 1.07, 1.19, 1.24% |
| 100 Mbit/s, of 12 | 11, 12, 13 | 0.98, 1.03, 1.03% | 0.996, 1.06, 1.08% |
| 100 Mbit/s, of 40 | 11 | 0.72% | 0.76% |
| 500 Mbit/s, of 12 | 11 | 0.62% | 0.65% |
| 1 Gbps, of 12 and of 40 | 11 | 0.66, 0.64% | 0.65, 0.65% |
| 25 Gbps, of 12 | 11 | 0.19% | 0.20% |

So the share grows by up to a twentieth. No case that was under 1% passes it, and those that were over it are further over.

**A wrong guess.** Three tests of the simulator's timing failed after the change, and looked like its cost. Each held one seed of a chaotic run to a bound, and 0.4.0 misses the same bounds on other seeds. They now judge several seeds.

| Figure, and its bound | 0.4.0 | Now |
|---|---|---|
| The smaller of two open stages, under 1,450 ms | Over on 4 of 40 seeds | Over on 3 of 40 |
| The mean in racks over the ideal, under 1.7 | 1.67 on average, over on 3 of 12 | 1.66, over on 3 of 12 |
| A tenant's half of a link, from 2,000 ms | Under on 1 of 36 | Under on none of 36 |

## Two traps

**An unknown variant in an optional field.** The derive reads it as `None`, and skips one item. So a verdict with a later release's error code could read as no verdict. Such fields go through `codec::strict`, which refuses the whole value.
Since it is easy to forget, the golden tests put an unknown number in every place of every message, and require that it is refused or kept.

**Unknown fields are dropped.** That is right for a message, and for a record that only its own host reads. But a coflow's record passes through keepers and stewards, so `SharedRecord` keeps the fields past its last tag, and writes them back.
To keep those of every nested type would need such a field in each, so new ones go in the record itself.

## Format 3

`stored/v3.rs` has its own copies of the types, and formats 1 and 2 are read into those. So only `renew.rs` meets the live types. New records have new keys, and all are written before any old one is deleted.
Where both are found the new one counts, and a test crashes after every write.

A log is named by a hash over its entries' keys and digests. To hash the converted pages would rename every log, and every record that names one. So a page keeps the digest of its first encoding, and only its body changes. Nothing checks one against the other.

A disk that is away during the upgrade returns in format 3, so the merge of a returned disk converts both sides first.
