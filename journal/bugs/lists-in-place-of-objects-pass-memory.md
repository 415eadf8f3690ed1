# One refused request took 2 GiB

**Found by** a tester of the API and its guards.

**How it showed.** `{"senders": [[0,1], [0,1], ...]}` of 63 MiB took a daemon to 2.1 GiB before it was refused.

**Cause.** Serde takes a list for any struct, and a body was weighed only by its braces and strings.

**Fix.** A list within a list weighs as much as an object with four keys, unless it is a pair of `files`, and a number in a list has a weight too. A body that is no manifest counts for three times its text, since `[0,0],` parses to 16 bytes. The same request now peaks at 87 MiB.

To refuse such lists would take a hand-written `Deserialize` for each type, which a new type would lack, or a wrapper for all of Serde's traits.

**Tests.** `manifest_of_arrays_passes_memory_limit.py`, `a_list_in_place_of_an_object_counts_for_one_with_its_keys`.
