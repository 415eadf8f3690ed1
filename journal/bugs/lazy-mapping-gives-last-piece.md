# A lazy mapping gave every partition its last piece

**Found by** a tester of the clients, by reading.

**How it showed.** A mapping that used one buffer for each piece wrote the last one everywhere.

**Cause.** All its values were taken before any was written.

**Fix.** Each is written before the next is taken, as a generator's are.

**Test.** `test_a_lazy_mapping_may_use_its_buffer_again`.
