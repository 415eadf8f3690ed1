# The chart's first pod founded a separate cluster

**Found by** the tester of known bugs.

**How it showed.** With the tokens' secret deleted, a first pod that lost its volume was healthy, and denied its cluster's coflows.

**Cause.** It founded without looking at its seeds.

**Fix.** It founds only once every other seed reports its port closed. A daemon answers no stranger, and a question that it did answer would let a cut pass for an empty cluster. The cost is that an install needs ICMP errors to pass. If all other stable pods are down as well, it still founds.

**Tests.** `charts_first_pod_founds_separate_cluster.py`.
