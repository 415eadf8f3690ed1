# A hung source blocked the repair of its sender's other flows

**Found by** tests of the bytes that readers get.

**How it showed.** After the verdict, one of two sources was on a dead mount, and the receiver lost its disk. A read of the other flow got no answer in 75 s.

**Cause.** A coflow had one opening thread on a host, which kept all its sources.

**Fix.** [A stint that hangs is left behind](dead-mount-stops-all-openings.md).

**Test.** The script `hung_source_blocks_repair_of_others.py`.
