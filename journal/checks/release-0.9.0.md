# The last checks of 0.9.0

All testers were models that had not written the code. Each find has its file in `bugs/`.

| Part | Commit | What ran | Finds |
|---|---|---|---|
| The core | 1094527b | 37,500 recorded requests under 560 drawn faults, checked against the promises | 6; no wrong token, lost record or exceeded cap in the load |
| Clients | 1094527b | 5,500 random requests, 3,648 turns, six libraries, and tasks on Granite | 6, all in schemas and tools |
| The operator's tools | 1094527b | The upgrade, restores, retention and the playbook | 7 |
| The fixes of sampling | ad9d186c | 614 tasks with numbers on Granite: 34 better and 35 worse than 0.8.0, before the corrections that followed | 5, three of them caused by the fixes |
| The fixes of bills and requests | ad9d186c | 22,371 recorded requests under 406 drawn faults | 4: one regression and three incomplete fixes. One record's usage never became final, for an unknown reason |
| The fixes of failover, spools and restores | Before 40c2488c landed | 101 ledger faults, 101 spool faults, 142 restores | 2. A new error message advised a command that lost commits |
| The corrections | c3a9da29 | 10,966 recorded requests under 233 drawn faults, with no violation | 3: two incomplete fixes and a wrong refusal |

Two changes followed the last tester: the limit on a lookup's rows, and the probe of liveness in an accepted loss. Nobody else has tried them.

## Earlier testers' scripts

218 scripts ran at 1094527b, six at a time on 12 cores. 206 passed, and 5 show documented behavior.

| Script | Result |
|---|---|
| Text with emoji | Granite omits the emoji in one of six texts |
| Archiving after a downtime; a standby's replay backlog | Known issues, as in 0.8.0 |
| A conversation of the Vercel AI SDK after its gateway's kill | It gets 400, and passed on 0.8.0, which used a truncated answer. A known issue |
| A diverged standby | Its setup lost a race, so it showed nothing |
| A second restore | Its setup expects a restore to undo a later quota, which it no longer does |
| A target before the upgrade | Its inventory is that of 0.7.0, which the generator of 0.8.0 refuses |
