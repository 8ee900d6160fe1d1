# The status forgot the age of a lost node, and lacked a controller or its name

**Found by** a model that reviewed the dashboard; the missing controller by an intermittent test.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a controller's restart, "last seen" began again at 0 | The table that it adopts had no times | A table has the age of each unreachable member, and a node adds how long it has held it. No clocks are compared | `test_restarted_controller_keeps_the_age_of_a_lost_node` |
| A lost controller had no machine | `LostController` had only the address | Nodes report the machine of its last identity | `test_shows_a_frozen_standby_controller` |
| A fresh status lacked the controller, or its release | Controllers were listed only from gateways' heartbeats, and the first precedes the controller's identity | A controller lists itself, and a gateway lists only those whose identity it has | `test_status_command_prints_table_and_json`, without the waits that had hidden it |
| At 1,280 px, a lost node pushed columns out of view | No cell could wrap | The machine and the state wrap | `test_lost_node_keeps_all_columns_in_view_at_1280_pixels` |

A node that fails while no controller runs still counts from the next controller's start, because nobody saw its last heartbeat.
