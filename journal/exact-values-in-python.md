# The Python client changes no value in silence

## The problem

A trial of 0.6.0 with ordinary tables found three wrong answers, none with an error. `read_table` gave a decimal of 12345678901234567.89 as 12345678901234568, because another map had a float.
An array of Python objects was shuffled as their addresses. A partition with no piece had no columns.

## Joining pieces

The join was Arrow's "permissive" one, as in Dask. It also makes bytes of text, and fills a missing column or field with nulls.

| Option | Result |
|---|---|
| No promotion | Fails sound jobs: maps infer `null` for a column with no values, and a precision for each decimal |
| Cast there and back, and compare | Takes 0.1 as a decimal for 0.1 as a float, and text for bytes |
| Arrow's common type, with a list of the casts that keep each value or raise | Chosen. A pair that is not on the list is refused |

A piece with no rows still widens a column, so that partitions agree on their types. If that fails it is left out, since NumPy's empty array is of floats.

The tests join every pair of single values of 35 types, and 4,000 seeded nestings. They found that Arrow's cast of a sliced struct with a field of no type gives an invalid array, so each cast is validated.
Arrow's common type for integers and decimals is a digit short, so those are refused, as they were before.

## Dask

Stock Dask goes from pandas to Arrow and back, and both steps infer types. The plug-in first copied that, and added checks: objects were converted back and compared, long integers were put back, and floats were checked against `meta`.
Two rounds of testers then found eleven more changed values, since each check knew only its own cases. `==` takes one instant in two zones as equal, two categorical types passed as alike, and a map of nulls named the type of all others.

| Option | Result |
|---|---|
| More checks after the way back | Each misses the next kind, and can only refuse |
| A list of safe types, checked map by map | Misses maps that are each right alone, such as nulls beside lists of zoned times |
| Pickle every piece | Not built. Each piece would carry its categories, and small pieces could not be spliced |
| Arrow infers nothing. A listed type travels as its raw array beside its pickled pandas type, and anything else as a pickle | Chosen |

The reader rebuilds each map's column as it was, and only then joins them, by the casts above or else as objects. A type that is `meta`'s is not sent.
Pickles are signed with a secret of the run, since a coflow's ID is in logs, and loading a pickle runs code.

All 4,900 pairs of the test's 70 columns, as two maps with the first one's type as `meta`:

| | Exact | Changed | Fails |
|---|---|---|---|
| Stock Dask | 353 | 157 | 4,390 |
| The checks | 398 | 57 | 4,445 |
| Now | 4,880 | 0 | 20 |

The 20 are ordered categories beside others that no map gives an order. Of the 353, 20 now have another type than on stock Dask, all but two of them with maps that differ in type.
The first try took pandas' common type alone, and changed 64: it makes objects of `Int64` beside `int64[pyarrow]`. The test also showed that Arrow takes `tzoffset("CET", 3600)` for the zone CET, so no zoned time is cast to an Arrow type.

Seconds of CPU to split, write and join 8 maps of 100,000 rows, as the range of three runs on a busy machine:

| Columns | 8 partitions, before | Now | 200 partitions, before | Now |
|---|---|---|---|---|
| Eight of floats | 0.22 to 0.23 | 0.13 to 0.15 | 0.57 to 0.68 | 0.36 to 0.59 |
| Integers, text and times | 0.12 to 0.15 | 0.10 to 0.11 | 0.39 to 0.46 | 0.32 to 0.36 |
| Text as objects | 0.14 | 0.22 to 0.26 | 0.42 to 0.55 | 0.44 to 0.45 |
| Dates as objects | 0.73 to 1.07 | 0.86 to 0.87 | 0.85 to 1.11 | 0.94 to 0.95 |
| Lists | 2.35 to 2.47 | 1.16 to 1.22 | 2.60 to 2.76 | 1.24 to 1.48 |

Stock Dask gives a list or tuple back as a NumPy array, and a query that counts on that must now convert it.

## The types that a piece can have

`_exact.py` lists them. The guess was that Arrow's own format keeps any type. It does not: a dictionary of periods came back with another type, and a dictionary of a dictionary could not be read.
A seeded test of nested types, run on PyArrow 14 to 27, then showed what each version spoils.

| PyArrow | Fault | Now |
|---|---|---|
| Up to 17 | The process ends on some nested types, or on nulls beside intervals. Decimals in a dense union came back as other numbers on 14 | The package needs 18 |
| 18 | Views cannot be cast | Refused there |
| Up to 24 | A sparse union comes back with other values | Refused there |
| Up to 25 | The process ends on a map whose entries have a validity buffer | None is given |
| Up to 26 | An extension type around a union, runs or views can come back invalid | Refused there |

On PyArrow 27, 1,995 of 2,000 random shuffles were exact before and are so now. The other 5 changed their type, and are refused.
Of 625 pairs of columns from pandas, `to_pandas` of the joined table was exact for 179, wrong for 23 and failed for 37. Now 235 are exact, and 4 more are refused: intervals of integers beside nulls.

Ordered dictionaries are merged only if one order follows from them all. Under Dask, rising orders are merged as rising, since pandas infers categories so. `read_table` does not guess that: `low < mid` and `high` are both rising.
So it now refuses orders that leave two values open, which Arrow joined as it met them.

Other metadata than pandas' is still the first piece's. Dropping what differs would break GeoParquet's, which has each table's bounds.

## The empty partition

| Option | Cost |
|---|---|
| Each map gives its other partitions an empty table | A schema for each of up to 4 million pieces, and `read` no longer gives empty bytes for them |
| One more batch with the schema | It needs its own way past a lost host |
| The reader looks for the shuffle's first table | Chosen. It costs only readers of empty partitions, once for each copy of the `Exchange`. They now need the other partitions' hosts, and have lost flows sent again as any reader does |

## Found by reading

A masked array lost its mask. `keep_bytes` took pointers too, and `read_into` wrote over them. Rows after the end of a piece's first stream were dropped. A `FlowRange` with a negative count took flows off a read.
Two extension types that the reader had not registered were joined as their plain storage.
