# Giving up a host could drop the outputs of another

**Found by** work on the clients, by reading. It needs `spark.tagflow.lostAfter`, and was not reproduced.

**Cause.** The driver dropped all map outputs at each address that the lost host's executors ever had. In containers, an executor elsewhere can have such an address now, and its maps would run again.

**Fix.** An address that any other executor has had is left alone. A read of the lost executors' outputs still reports a fetch failure at once.

**Test.** `harness/unit/AddressCheck.java`, on the driver's table alone, since the test bed has one address for each host. `host_is_lost` and `host_is_lost_before_packing` cover the usual case.
