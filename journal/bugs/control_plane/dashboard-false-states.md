# The dashboard showed six false states

Found by a tester, a model, in a browser. `test_dashboard.py` has a test for each.

| It showed | Cause | Fix |
|---|---|---|
| Healthy, beside a gap of 589 ms | Only ended requests were judged | Late first tokens, gaps over 500 ms and the mean gap count at once |
| Rates up to 96% too low after a controller's restart | A window of under 1 s was divided by 1 s, and some gateways had yet to connect | The summary says `is_incomplete`, and the page leaves a gap. A window survives a reconnection |
| Failing, when one client stopped reading | Its stream counted as waiting for tokens | Gateways report the streams that generate |
| Healthy, while a host crashed every 3 s or the standby was frozen | The host was back before a poll saw it; nothing watched controllers | A restart without a drain is listed for 30 s. Heartbeats name the controllers that a node cannot reach |
| Idle, while a suspended tenant sent requests | The router refused them before any counter | They are counted by tenant |
| Signed in, with a key that no header can carry | The failure looked like an outage | The page refuses it |

The gap tile had the median, interpolated within a bucket from 100 to 150 ms. Judging that against a limit of 120 ms would raise false
alarms, so the tile now has the exact mean, from the histogram's sum.
