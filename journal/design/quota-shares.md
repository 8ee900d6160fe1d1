# Quotas of gateways that do not hear each other (O24)

## Problem

Each gateway holds a replica of every quota. It forgot a peer whose connection closed, and decided alone after a sync had taken
50 ms. Three gateways whose peer ports were cut admitted 33 requests from a bucket of 11, and more than `max_streams`.

## Options

| Option | Verdict |
|---|---|
| Count streams in the accept's transaction | Exact, but a hot row for the largest tenant, no rate quota, and a dead gateway's slots last for its lease |
| One quota owner for each tenant | Also removes the all-to-all traffic, but needs the same rule for an owner that is silent. Left to the work on the gateway mesh |
| **Leave the share of each unheard gateway unused** | No new message, and nothing changes while all are heard |

A gateway counts the peers that are connected or that the controller lists as active. It hears one that has sent reports and has not
missed a sync. Counting every member of the table was wrong: a dead gateway stays there for 10 minutes, as `unreachable`.

For the rate, three forms were considered.

- Charging each call G times makes a refund after the partition smaller than its charge.
- Shrinking the bucket discards the balance of every tenant when this gateway's own loop stalls for 50 ms, since all peers then seem silent.
- A second bucket, with the heard share of the size and the rate, equals the first while all are heard, and destroys nothing. This one was built.

The deadline after which a request was admitted without a sync is deleted. Each sync admits or refuses at least one waiting
request, and none waits for a peer that is already silent, so the wait ends without it.

## What remains

A gateway that the controller does not reach either is indistinguishable from a dead one. The others take its share, and it keeps
1/G. So is one that drains and has no connection. Reserving that share too would lower every quota for 10 minutes after each crash.
