# Retention and finality (L3, L4, L9, L10)

Four small fixes, each about something that cannot be undone: a deletion, or a figure that was called final.

## One gateway's shorter flag deleted everyone's records (O6)

The values were arguments of `maintain_ledger`. They are now rows of `retention_settings`, and `moeserve retention` changes them.
The hard part is their first value, because 0.7.0 stored none, and its gateways keep calling with their own.

| Option | Why not |
|---|---|
| Start from the defaults | An operator with `--retention=90d` on all gateways loses 60 days at the upgrade |
| The first caller's values | The one misconfigured gateway wins with a probability of 1/G, and then for good |
| The longest value ever reported | A gateway that is started once without its flags keeps prompts longer, for good |
| Refuse to start with other flags | A change by the command would turn the next crash of a gateway into an outage |

Chosen: the longest value of the first 15 minutes, and the migration pauses expiry for 10 s, in which each running gateway reports five times.
A gateway applies the longer of the stored value and its flag. So 0.7.0's way to lengthen retention, new flags on all gateways, still loses nothing.
Only shortening needs the command.

## A ledger clock that stayed ahead finalized the future (O5)

The lead was to skip maintenance beyond the hour of skew at which requests are refused. That leaves a skew below the hour but above
`--finality-delay`, and needs a second copy of the limit. Instead the gateway sends its time, and `get_expiry_delay` adds the ledger's lead
to each delay: data expires only when it is old by both clocks. A gateway whose own clock is behind only deletes less. If both clocks are
wrong, as on one machine, the 15-minute pause after a step is still the only protection.

With only PostgreSQL 40 days ahead under libfaketime, one gateway moved `final_time` to 3,452,399 s after the real time on 0.7.0, and now to 3,601 s before it.

## A cancelled request's bill rose without notice (O21)

`usage_is_final` must never be true too early, and should become true. The first plan derived it from `superseded_owners`, which was wrong
in three ways: a forced cancel wrote no row, rows were deleted with the resume window although a spool can report for 30 days, and a killed
gateway never settles. Now one trigger records every ownership that ends unsettled, the rows last as long as requests, and a replayed spool
file closes its writer's lease. The lease is in the file's name, because a file can be empty, or hold records adopted from a live gateway.

The flag is read by a second statement, since 0.7.0 reads `request_result` by position. It is true only if the billed count is still the one that was read.
The cancel still waits 3 s for a silent owner (O35).

## A final period changed after 30 days (O25)

A bound that is not on a quarter of an hour is rounded once the usage by second is deleted.

| Option | Effect |
|---|---|
| Report such a period as `open` | A client that waits for `final` waits 30 days |
| Refuse every rounded bound | "The last 90 days" gets 400 |
| Keep the partial sums of each bound that was reported final | A write in a read path, and a row for each second that a tenant asks for |
| Refuse only a final period whose rounded quarter of an hour has usage | Chosen. These are exactly the queries that could have changed |

## Lines

Without tests and docs, 541 added and 93 deleted.
