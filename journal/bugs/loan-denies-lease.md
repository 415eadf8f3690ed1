# A read with `anywhere` of an open coflow denied its lease

**Found by** a reading of the code.

**How it showed.** The answer had `Tagflow-Lease: none`, so a client took no hold.

**Cause.** A loan is given a decision so that it serves reads, and its host took that for the coflow's verdict.

**Fix.** The loan's brief says when there is no verdict.

**Cost.** One optional field. A loan that began before the verdict goes on saying `fails`.

**Tests.** `read_anywhere_of_open_coflow_denies_lease.py`.
