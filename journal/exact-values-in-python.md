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

Stock Dask changes values in three more places, and the plug-in had copied each.

| Where | Example | Now |
|---|---|---|
| Objects to Arrow | A `datetime` beside a `date` loses its time | The column is converted back and compared, unless it is text. A change fails the query |
| Arrow to pandas | 2^60 + 1 beside a null becomes a float, in a list or an index too | It stays exact, as an object or a nullable integer |
| The first piece's type, and `meta` | `Float32` in the first piece rounds all later ones | The query fails |

The first check of floats looked only at the final type. The test over pairs of frames showed a column that went through `Float32` and back to `float64`.
So some queries now fail that stock Dask finishes with changed values, such as one with dictionaries of differing keys.

## The empty partition

| Option | Cost |
|---|---|
| Each map gives its other partitions an empty table | A schema for each of up to 4 million pieces, and `read` no longer gives empty bytes for them |
| One more batch with the schema | It needs its own way past a lost host |
| The reader looks for the shuffle's first table | Chosen. It costs only readers of empty partitions, once for each copy of the `Exchange`. They now need the other partitions' hosts, and have lost flows sent again as any reader does |

## Found by reading

A masked array lost its mask. `keep_bytes` took pointers too, and `read_into` wrote over them. Rows after the end of a piece's first stream were dropped. A `FlowRange` with a negative count took flows off a read.
Two extension types that the reader had not registered were joined as their plain storage.
