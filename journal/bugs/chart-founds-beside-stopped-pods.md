# The chart's first pod founded a second cluster beside stopped pods

**Found by** a reading of the start script.

**How it showed.** With the tokens' secret gone and every other pod stopped, a first pod on an empty volume founded a cluster.

**Cause.** It inferred a first install from the lack of any sign of a cluster.

**Fix.** `helm install` writes a deadline of an hour into the script, and an upgrade takes it away. Later it takes a file that an operator makes. The deadline is left out of the pods' checksum, so it restarts none.

**Cost.** A first pod that starts late needs one command.

**Tests.** `first_pod_founds_beside_stopped_pods.py`.

**Left.** The hour itself, and tools that render every update as an install. The deadline has since gone: [founding is used once](../founding.md#founding-is-used-once).
