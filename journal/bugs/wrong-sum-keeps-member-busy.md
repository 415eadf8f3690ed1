# A wrong recorded sum kept a member's timer firing

**Found by** the test that changes one byte of a coflow's record on all its keepers.

**How it showed.** In 40 of 2,000 such runs, a receiver's timer fired every 8 to 16 µs without end. Other coflows still completed.

**Cause.** A receiver whose flows do not make the recorded sum doubts them all. A review then proves each whose term is known by other means, such as the log. With no doubt left, it compared the sum again.

**Fix.** A copy that has its known term is not doubted. The same copies are served and rejected as before.

**Wrong guesses.** That the hosts were exchanging messages, and that the record did not name its log. A print of each timer and message showed the cause at once.

**Cost.** None.

**Test.** `no_wrong_record_keeps_its_hosts_busy`, in `control/wrong_records.rs`.
