# Cells

## Problem

Every orchestrator connected to every expert host and divided its calls among all replicas of a layer. On 256 VMs with both
roles, that is 486 connections for each machine, and every pass can meet the slowest machine of the cluster. Sixteen such VMs
delivered 240 to 330 tokens/s per core, and 256 delivered 108.

Limits on a design: at most 18 resident copies on 240 workers; three or four warm choices for each layer, because a VM can
turn slow within a minute; and no call to the caller's own machine.

## Options

| Design | Copies on 240 workers | Choices per layer | Hosts per orchestrator | A change of cells |
|---|---|---|---|---|
| Disjoint cells of 14, each with its spares | 51 | 3 | 14 | Loads blocks |
| Disjoint cells of 24, with spares in two neighbors | About 20: unequal hosts split most layers | 3 to 6 | 72 | Loads blocks |
| Disjoint cells of 60 | 14 | 3 to 4 | 60 | Loads blocks |
| **One placement, and overlapping cells on a ring** | 11 | 3 to 4 | About 85 | Opens a connection |

These figures are calculated. Only the last design was built.

## Design

The controller keeps planning one placement, in which a host of a large cluster serves about one layer. Each layer's serving
replicas lie on a ring in hash order, with arcs in proportion to their weights. Orchestrator i of N takes the arc that starts
at i/N and is three average replicas long, and weights each replica by its overlap. This is Finagle's deterministic aperture with
weights. Every point of the ring is covered equally often, so each host gets the share that the controller planned.

A cell is therefore a pure function of the table. It needs no state for a failover, moves little when a member joins or leaves, and
becomes the whole cluster when the controller packs the layers at night. A cell's spares are the serving replicas next to its arc.
