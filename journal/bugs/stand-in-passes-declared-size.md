# A stand-in's short bytes completed below the declared sizes

**Found by** tests of the core. Saved flows were replaced by empty ones from an index of zeros, and the coflow completed.

**Cause.** A receiver compared each entry with its declared size once, and then forgot it.

**Fix.** It keeps the entries until the verdict, and compares them again after any copy has stopped counting.

**Tests.** `stand_in_passes_declared_size.py`, and `declared_sizes_also_bind_the_bytes_that_replace_saved_ones`.
