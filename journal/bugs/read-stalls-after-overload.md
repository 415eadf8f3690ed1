# A read is slow to leave a dead holder just after an overload

**Found by** a run on a busy machine, where one such read took 9.8 s. The manual promises 3 s.

**How it shows.** In the control plane's tests, all packets share a slow queue for 10 s. A second after that has ended, a holder dies, and a read then takes up to 12.7 s.

**Likely cause.** A host that has had late answers [counts silence more slowly](../collapse-at-4000-hosts.md), and each answer stands for four times its wait. We have not shown that the real run had this cause.

**No fix of its own.** That rule keeps an overloaded cluster from taking live hosts for dead. The read ends with the right bytes.

**Test.** `so_it_does_within_three_just_after_an_overload`, in `control/loans.rs`. It has passed since [slow hosts are sent less](../slow-hosts.md), with reads of 1.5 to 2.5 s.
