# A retired copy was never asked again

**Found by** the soak, with seed 4070000542.

**How it showed.** A third copy stayed until the release. In the same state, a lost flow gave `host_lost` for that copy's healthy host.

**Cause.** The host restarted after a reroute had outdated its copy, and before that was retired. An outdated copy gets no share, and nothing remembered that it was owed one.

**Fix.** It gets its share once it is retired.

**Tests.** `a_copy_whose_host_restarts_as_it_is_retired_is_asked_again`.
