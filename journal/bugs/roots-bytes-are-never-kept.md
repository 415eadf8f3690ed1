# Bytes that an operator handed to a tenant's coflow were never kept

**Found by** the tester of batches.

**How it showed.** The call took the host timeout, and gave `source_missing`.

**Cause.** The body was offered under the caller's tenant, and looked for under the coflow's.

**Fix.** On a host with tenants, an operator's body is offered to that one coflow, by its ticket.

**Cost.** One status call.

**Test.** The script `roots_bytes_are_never_kept.py`.
