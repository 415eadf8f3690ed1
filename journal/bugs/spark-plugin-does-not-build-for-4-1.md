# The plugin did not build for Spark 4.1

**Found by** the tester of conditions in the field.

**How it showed.** `clients/spark/build 4.1.4` gave a compile error. The plugin of 0.4.0 built for it.

**Cause.** The arity of `ShuffleStatus`'s constructor also chose what `addMapOutput` returns, but the two changed in different versions.

**Fix.** Each is chosen by itself. The plugin builds for 3.4.0, 3.4.4, 3.5.0, 3.5.10, 4.0.0, 4.0.6, 4.1.0, 4.1.4, 4.2.0, 4.2.1 and 4.3.0. That of 0.4.0 did not build for 3.3 either.

**Tests.** CI runs `clients/spark/build` for each minor version.
