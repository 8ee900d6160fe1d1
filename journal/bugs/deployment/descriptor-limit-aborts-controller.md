# A controller without a free file descriptor aborted

Found by the code reviewer, a model: 300 silent connections to a controller with `--ledger-monitors` and a limit of
256 open files ended it with `eventfd_select_interrupter: Too many open files`.

**Cause.** Each poll of a monitor creates an `io_context`, whose reactor throws if it gets no descriptor.

**Fix.** `FetchJson` reports any exception of its exchange as an unavailable server. That also covers a response with
a trailer of 64 KiB, on which Beast throws. The other event loops are created at the start, a name lookup creates
no reactor, and Asio passes the errors of `accept` and `connect` to their handlers.

**Test.** `test_controller_survives_polls_without_file_descriptors`. **Cost.** None.
