# A resume in a failed coflow could go on in a former sender's bytes

**Found by** reading the core, and then shown in the protocol's tests. A stand-in's bytes replace a flow, the coflow fails, and a reader begins the
flow. The receiver comes back with an older disk, and accepts a resume by `offset` alone.

**Cause.** A copy from a source's first opening was taken for the only version that a reader can have seen. A failed coflow has no sums, and records no more
[readings](read-flow-comes-back-changed.md).

**Fix.** In a failed coflow, a copy that was found on the disk and has no reading needs the `digest` for a resume.

**Cost.** After its receiver restarts, such a flow refuses `offset` alone even if it only ever had one version. The shipped clients send the digest.

**Test.** `an_old_disk_of_a_failed_coflow_does_not_vouch_that_a_reader_began_with_its_copy`.
