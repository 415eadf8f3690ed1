# What a flow costs

**Kept: a bundle holds all that one pair has of a stage, up to about 200 flows. A manifest, a share and a list of sums allocate and encode nothing for each flow but its numbers.**

A stage of 2,004 flows of 36 kB took 231 ms of CPU on four busy cores, and takes 212. With flows of 1 kB it took 45.9, and takes 39.3.
