"""Closed-loop clients that stream while a test injects faults."""

import concurrent.futures
import threading

from harness.expectations import assert_stream_matches
from harness.program import run_reference, wait_until


class BackgroundLoad:
    """Calls each function in a loop on its own thread. It returns a Stream, or None if refused."""

    def __init__(self, functions):
        self.streams = []
        self._functions = functions
        self._stop_event = threading.Event()
        self._executor = concurrent.futures.ThreadPoolExecutor(len(functions))

    def __enter__(self):
        self._futures = [self._executor.submit(self._run_client, function)
                         for function in self._functions]
        return self

    def __exit__(self, *exception_info):
        self._stop_event.set()
        self._executor.shutdown()
        for future in self._futures:
            future.result()

    def _run_client(self, read_stream):
        while True:
            if stream := read_stream():
                self.streams.append(stream)
            if self._stop_event.wait(0 if stream else 0.01):
                return

    def wait_for_progress(self):
        expected_count = len(self.streams) + 10

        def has_progressed():
            for future in self._futures:
                if future.done():
                    future.result()
            return len(self.streams) >= expected_count

        wait_until(has_progressed, f"{expected_count} streams")


def make_verified_load(client, model_directory):
    """Returns a BackgroundLoad that fails on any refusal, error or wrong token."""
    bodies = [{"prompt": [1, 900 + seed], "max_tokens": 60, "ignore_eos": True, "seed": seed}
              for seed in range(4)]

    def make_function(body, reference):
        def read_stream():
            stream = client.open_stream(body).read_to_end()
            assert_stream_matches(stream, reference)
            return stream
        return read_stream

    return BackgroundLoad(list(map(make_function, bodies, run_reference(model_directory, bodies))))
