"""Tests which replays of a starting ledger member count as progress."""

import itertools
import types

import pytest

import progress
from election_rule import Report, State, WalPosition
from observer import Observation


@pytest.mark.parametrize("segment_count, expected", [(3, True), (100, False)])
def test_a_replay_that_repeats_its_segments_is_stalled(monkeypatch, segment_count, expected):
    clock = types.SimpleNamespace(monotonic=itertools.count().__next__)
    monkeypatch.setattr(progress, "time", clock)
    local = Observation(Report("local", State.STARTING), 0)
    primary = Observation(Report("primary", State.PRIMARY, WalPosition((), 1)), 0)
    tracker = progress.ProgressTracker()

    assert any(tracker.is_stalled(local, primary, (1, str(index % segment_count)))
               for index in range(100)) is expected
