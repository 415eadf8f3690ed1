# Behind a proxy, clients waited for ever for a dead daemon

**Found by** tests of the client fixes.

**How it showed.** A proxy held each connection for 1.5 s before it gave up. Python's `wait` and `tagflow wait` never ended. The fix for [a second restart](second-restart-ends-waiting-read.md) brought this in.

**Cause.** An attempt that connected and lasted a second was taken to have reached a working daemon.

**Fix.** After a call with no answer, both clients ask `/healthz` until something answers, and only then repeat the call. A probe never starts the patience afresh.

**Test.** The script `patience_never_ends_behind_proxy.py`.
