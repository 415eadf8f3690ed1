# Python: Dask and PyArrow

These compare [the Python package](../../clients/python/README.md) with Dask's own P2P shuffle and with Arrow Flight. Times are in seconds: the median of three runs, and their range.
"Gain" is the other's median over Tagflow's.

## Dask

| Links | Query | P2P | Tagflow | Gain |
|---|---|---|---|---|
| Idle | Join of 2 GB | 5.69 (5.34–6.27) | 3.79 (3.32–6.63) | 1.5 |
| | Sort of 2 GB | 5.98 (5.45–6.39) | 3.66 (3.60–3.82) | 1.6 |
| 1 Gbps | Short join, alone | 0.72 (0.65–0.77) | 0.51 (0.45–0.54) | 1.4 |
| | Short joins, beside a large one in another Dask cluster | 0.87 (0.81–0.90) | 0.40 (0.39–0.43) | 2.2 |
| | That large join | 5.59 (5.03–7.27) | 5.79 (5.26–5.90) | 1.0 |
| | Short joins, beside a large one in the same Dask cluster | 1.38 (0.73–1.81) | 0.65 (0.60–0.87) | 2.1 |
| | That large join | 6.50 (4.86–11.86) | 4.97 (4.85–5.69) | 1.3 |

The gain on idle links is not all transport: the plug-in sorts the rows once, where P2P does so three times. The join of 6.63 s was the first large query on a fresh machine.
In one Dask cluster, short queries also wait for the workers' threads, and the three runs gained 1.6, 2.8 and 1.2.

## The shuffle class

| Exchange | Flight | Tagflow | Gain |
|---|---|---|---|
| Join of 2 GB, in pieces of about 2 MB | 2.95 (2.94–3.17) | 3.32 (3.06–3.38) | 0.89 |
| Sort of 2 GB, the same | 1.53 (1.51–1.54) | 1.88 (1.87–1.98) | 0.81 |
| 200 by 200 pieces of 8 kB, with a Flight call for each piece | 7.91 (7.65–8.26) | 1.86 (1.78–1.93) | 4.3 |
| The same, with a Flight call for each partition and worker | 0.42 (0.34–0.45) | 1.86 (1.78–1.93) | 0.23 |

Flight serves the pieces from its workers' memory, unencrypted. Tagflow writes them to files, encrypts them, and saves them on their receivers, so they outlast a worker.

A `read` or `read_into` of 500 MiB raises the process's peak memory by 497 to 500 MiB, its buffer included.

## Method

The machine had 32 virtual cores of an AMD EPYC (Zen 3), with all files in `/dev/shm`. It ran af2f3e45 with the change of f4cf407f, Python 3.11, Dask 2027.1.0 and PyArrow 27, with the seeds 101 to 103. As root:

```sh
pip install './clients/python[dask]'
export TAGFLOW=$PWD/target/release/tagflow PYTHONPATH=clients/python:clients/spark TMPDIR=/dev/shm
python -m benchmark --seed 101 --cases idle arrow memory
python -m benchmark --seed 101 --cases congested --megabytes 1000
```

- There are four workers of four threads, each with its own daemon. The two systems run in turn, and the seed says which goes first. Each first runs a short join.
- The input is 29 million orders in 32 Parquet files, a fifth of them of one customer, and a customer for every 12 orders. A short join has 40 MB, and the large one beside it has 1 GB.
- Idle links are loopback, with the daemons set to 25 Gbps. The others join network namespaces through a switch, with a cap of 1 Gbps each way and a queue of about 3 ms.
- A query is timed from its planning until its answer is in the workers' memory. Short joins follow each other for as long as the large one runs, and their figure is the mean.
- Every answer is then checked by its row count, a hash of all the columns of each row, and a sort's order. A run fails if the plug-in falls back to P2P.
