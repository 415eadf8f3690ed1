# A full disk that had nothing to do with Tagflow released every kept map

**Found by** the tester of the Spark connector.

**How it showed.** One attempt of a task wrote to `/dev/full`. Every daemon then stored nothing, with 26 GiB free, and a host's later death changed the rows.

**Cause.** The error's text alone released the deposits on all hosts, and none that had made room was ever made again.

**Fix.** Such an error releases a host's deposits only if they are at least a hundredth of its free space. Deposits that make room are made again where there is some.

**Tests.** `clients/spark/ordeals unrelated_disk_is_full`.
