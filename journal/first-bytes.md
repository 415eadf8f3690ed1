# The first bytes of a small stage

**Kept: a coflow that brings a receiver at most a quantum does not wait for the pace of grants.**

Beside a giant on links of 2 Gbps, a stage of 100 kB took 3.11 ms, and takes 2.84.
