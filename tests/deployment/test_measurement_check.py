"""The runner's check of its load hosts, and the gateways' verdicts."""

from runner.measurement_check import count_gateway_verdicts, describe_load_host


def make_samples(*intervals):
    """Each interval has 2 s of a four-core host, as (user, idle, steal) seconds."""
    return [{"host": "load-0", "time": 100},
            *({"time": 102 + 2 * index,
               "growth": {"cpu.user": user, "cpu.idle": idle, "cpu.steal": steal}}
              for index, (user, idle, steal) in enumerate(intervals))]


def test_short_starvation_is_reported_although_the_mean_is_low():
    samples = make_samples(*[(2, 6, 0)] * 20, (2, 2, 4), (8, 0, 0), *[(2, 6, 0)] * 20)

    assert describe_load_host(samples, 100, 184) == {
        "host": "load-0", "starved_s": 4, "max_steal_percent": 50, "min_idle_percent": 0}
    assert describe_load_host(samples, 100, 140)["starved_s"] == 0
    assert describe_load_host(samples, 200, 300) == {}


def test_refusals_count_as_misses_of_the_gateways():
    totals = {"metric.gateway_request_verdicts.good": 90, "metric.gateway_failovers": 50,
              "metric.gateway_request_verdicts.late_gaps": 4,
              "metric.gateway_refused_requests.unavailable": 6}

    assert count_gateway_verdicts(totals) == {
        "good_fraction": 0.9, "good": 90, "late_gaps": 4, "unavailable": 6}
    assert count_gateway_verdicts({}) == {}
