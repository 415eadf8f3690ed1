# The testers of 0.6.0

Each tester was a model that had the code, the promises and the known bugs, and none of the developers' views. A find is shown on real daemons, repeats, and passes with its trigger left out.

| Date | Part | Code | Finds | Caused by our fixes |
|---|---|---|---|---|
| 2027-01-09 | The core, with a record checked against the promises | 0.5.0 | 7 | |
| | Clients and connectors | 0.5.0 | 11 | |
| | The operator's tools | 0.5.0 | 8 | |
| | The gate for deletions, and leases | 36f8fe7f | 6 | 2 |
| | Denials, sources and overload. It only read the fixes of disks and of the command | 681e08ad | 6 | 4, and part of a fifth |
| | The connectors' fixes | 70765175 | It ran no test | |

Full runs of CI found nine more faults of the fixes, and the soak four. The walk at four steps broke a promise in 24 of 145,292 sequences.
