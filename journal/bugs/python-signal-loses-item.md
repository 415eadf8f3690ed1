# A signal could take an item from an iterator, which then went on

**Found by** the tester of the fixes to the clients, by reading.

**How it showed.** With `KeyboardInterrupt` raised as `_Steps.__exit__` began, the rest of the iteration lacked one item, and ended as if whole.

**Cause.** A failure had to be recorded by Python code, which a signal's handler can interrupt.

**Fix.** A step is marked as cut short before it begins. It clears the mark once it has its item, and then makes no call at which a handler could run.

**Test.** `test_nor_does_one_that_a_signal_has_interrupted_at_any_call`.
