# A resumed snapshot of memory repeated nonces

**Found by** a reading of the manual, whose advice could not be followed.

**How it showed.** With a session's counter put back, two datagrams had one key stream. No virtual machine was run.

**Cause.** The nonce was the counter, and a snapshot has both it and the key.

**Fix.** The SIV construction: the tag is a MAC of the plaintext, and is the key stream's nonce. Both parts are the library's, and the two keys are the halves of the Noise key. A byte in the handshake offers it, so sessions with 0.5.0 are sealed as before. No cryptographer has reviewed it.

| Other way | Why not |
|---|---|
| Watch the hypervisor's generation ID | Not every one has it, and the batch that is being sealed slips through |
| Random bytes in each nonce | They rest on the same ID, and change the size of every datagram. We had thought this the only fix |
| AES-GCM-SIV | It is a standard, but plain GCM already took [2.5 to 4 times](../sealing.md) the time of AEGIS. It was not measured |

**Cost.** A second pass. To seal and open a GB on one EPYC core with AVX-512, from a warm cache and at best, took 0.088 CPU-s for 0.047 in datagrams of 8,960 bytes, 0.235 for 0.130 at 1,472, and 2.07 for 1.13 at 128. A large flow costs about 1.0 in all.

**Tests.** `a_host_that_resumes_from_a_snapshot_of_its_memory_repeats_no_key_stream`.
