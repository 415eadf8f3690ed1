# A passing overload released a host's kept maps

**Found by** the tester of the clients.

**How it showed.** Another client filled a host's `limits.max_coflows` for a while. The deposits there went for good, and an executor's later death changed the rows.

**Cause.** The driver took `overloaded` for a lack of room.

**Fix.** Only `no_space` and `over_quota` make room.

**Tests.** `clients/spark/ordeals holder_is_overloaded`.
