# A daemon that returns after the host timeout stays out of Spark's running stage

**Found by** tests of the fixes to Spark. **Not fixed.** It costs only speed: the rows are right, and no task fails.

**How it shows.** A worker's daemon is dead until its coflow fails with `host_lost`. After its restart the driver logs that the host is in use again, but its blocks go by stock shuffle to the end of the stage.

**Cause,** by reading. `DriverAgent.blame` puts the host in `stage.avoided`, each executor keeps a copy, and `Health.welcome` clears neither. The other ordeals of a returning daemon have a host timeout of 600 s.

**Why it stays.** No fix was tried. The one to try leaves `host_lost` and `draining` to `Health` alone.

**Test.** The ordeal `daemon_returns_after_host_timeout` was expected to fail until 0.6.0 fixed this, and must now pass.
