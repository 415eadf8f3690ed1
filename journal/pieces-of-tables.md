# Splitting tables, and what a piece costs

## The problem

A trial of 0.6.0 found that ordinary tables failed. `split` refused views, runs, text past 2 GiB, and categories from two frames.
Each piece carried its column's whole dictionary or views, so 3.6 MB in 200 partitions became about 650 MB. A Dask query of 1.2 GiB filled a disk of 2 GiB that stock Dask fits.

## Splitting

Each column is taken whole where Arrow can, since one chunk makes the smallest pieces. Otherwise each chunk is taken alone, and a type that Arrow's `take` lacks is rebuilt from its buffers.
Casting views to plain text and back would have been shorter, but it copies apart views that share a value, and does not reach into every nested type.
Trying the whole column first took 19 s to fail on a busy machine, for lists past their offsets' limit. So a column of over 2 GiB in chunks skips that.

## Pieces

The same rebuilding trims a piece before it is written.

| Column of 80,000 rows, in 200 pieces | Table, MB | Pieces, MB |
|---|---|---|
| Dictionary | 3.60 | 3.70 |
| `string_view` | 4.24 | 4.30 |
| `list_view` | 3.20 | 3.28 |

A dictionary of up to 1 KiB stays whole, so most categories reach the reader as they were. So does an ordered one: readers merge dictionaries in the order in which they meet the values, which would change comparisons.

Dask must keep every category. Its pieces have only codes, and each map sends the categories as one more partition for each host. Only a shuffle whose `meta` has categories has those partitions.

## Dask on one disk

A shuffle that fell back kept its stored copies until its run ended. It now releases them. The copies of another running shuffle can fill the disk too, so a map that finds it full has every shuffle fall back, and tries again for 15 s.
Spark's plugin acts before the disk is full, by a guess at whether the store shares it. That was not copied, so a write that is not a map's can still fail beside copies.

These changes added 360 lines and deleted 43.
