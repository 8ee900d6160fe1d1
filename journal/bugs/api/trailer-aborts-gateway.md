# A long trailer aborted the gateway

Found by the clients tester, a model. One request without a key, whose chunked trailer of 66 kB arrived in two
writes, ended the process with `std::length_error`. The delivery tester, a model, found that a head of 24 kB passed
the limit of 16 KiB.

**Cause.** We trusted Beast's `header_limit`. It does not apply to trailers, and it applies to each call's part of
the head, not to their sum. Our own check ran only while a trailer was incomplete. Beast throws on a field of 65,534
bytes. It also merges trailer fields into the headers, so a trailer could carry `Authorization`.

**Fix.** `RequestReader` hands Beast no more bytes than the limit leaves, and "needs more" of a full window is a 431.
It copies the headers at the end of the head, so trailers are ignored.

**Other exceptions.** The HTTP parser, the target parser and the work of `BodyWorker` (JSON parsing, tokenizing and
listings) change no shared state, so an exception in them now answers that request with 500. A handler around the
whole event loop was rejected: admission and settlement change quotas and ownerships in several steps, and a
process that continued after half of them could bill wrongly. There the causes were reviewed instead; only
`std::bad_alloc` remains.

**The fuzzer** had missed it, because its inputs were under 4 KiB and its reads at most 256 bytes. It now expands
repeats to 128 KiB, alternates two read sizes of up to 128 KiB, and checks the size of each accepted head. On the old
parser, from seeds with only short fields, it threw the same exception in 3 of 3 runs, after 43,000 to 227,000
inputs. A first run of 10 s, the length that CI uses, found nothing, so the corpus now has such an input.

**Tests.** `RequestReaderTest.RefusesLongTrailerThatIsCompleteInOneRead`, `IgnoresTrailerFields` and
`LimitsWholeHeadAtEveryReadSize`; `BodyWorkerTest.AnswersExceptionWith500`; `test_trailer_of_66_kb_gets_431`.

**Cost.** The request line now counts toward the 16 KiB.
