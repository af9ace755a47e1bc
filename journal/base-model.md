# Replacing the base model

## Problem

A new vocabulary or shape needed a new task, in which the groups formed again under other IDs, without their names and pins.
A signature is a gradient at the reference model, so the old centroids mean nothing under a new one. Only the clients connect the two spaces.

## Options

| Decision | Chosen | Rejected, without building it |
|---|---|---|
| Unit | A named task. The app selects it, as it must anyway know which model it can train | Versions inside one task: every route, ticket, store and metric would need a second dimension |
| A client's former group | Copied at the creation by the restore's `Import`: 4.1 s for 2 million clients, against 3.8 s for their restore | Reading the old ledger at each request: a backup of the new task would be incomplete, the old task could not be deleted, and its later splits would reuse the new task's IDs |
| End of the old version | The setting `ended` | Deletion: it drops unpublished acknowledged updates, `task_not_found` means "try later", and the default task cannot be deleted |
| End of a transition | A count of migrated clients | A duration: an app is released country by country |
| Learned models | Restart from the new base | New base plus the group's old offset. Equal shapes do not imply equal meanings, and an unchecked group would serve the result at once. A release check could judge it for checked groups; that remains open, and its gain is unmeasured |

The client table never expires, so the count includes only clients that were active within `retire_after_s` of their group's last update. The group's history maps that time to an epoch.

## Measurements

`benchmarks/basemodel` on `dialects`, seed 1. Each row adds one rule to the previous one. These are single runs, and the old task's groups differ between them, as does unrelated code.

| Variant | Same ID, of 6,000 | Of 255 dialect clients | Worst community |
|---|---|---|---|
| A group competes once 96 or three quarters of its clients have migrated | 5,955 | 228 | 0 of 23 |
| It competes only after its first refit | 5,915 | 251 | 66 of 106 |
| No split whose child is nearest to an anchored group | 5,969 | 252 | 35 of 37 |

**First guess: a well estimated centroid suffices.** Wrong. A dialect of 23 clients began to compete before it had a boundary, and its sample grew to 885 clients, mostly its parent's.
The reviewer split the dialect off under a new ID and retired the old one. So the refit now ends the anchoring, in the same edit that installs the boundaries.
The same result removed a stage in which an anchored group competed for new clients from its eighth migrated one on.

**Second guess: the split's test against its neighbors prevents duplicates.** It ignores groups with a smaller sample than the candidate's.
Two splits made second groups for two communities, and took 22 of 112 and 40 of 106 clients from the inherited ones. The likely cause is clients whose last update in the old task
preceded their community's split, so that their former group was another one; new installations are in the same position. A unit test reproduces the duplicate.
The price of the rule is that a community whose group stays anchored cannot get another.

**Control.** On `dialects-hard` without a predecessor (`-from ""`), no client keeps its ID, and the groups form again through 10 splits, from hour 4.8 to hour 32.
After 48 hours it is as good: 478 of the 526 dialect clients are in their community's group, against 481, and the mean loss is 4.255, against 4.252.
So inheritance keeps the identities, and does not improve the final models. 492 of those clients had such a group in the old task, whose vocabulary is larger.

## Not measured

New installations during a transition, faulty clients among the first to migrate, a neural model, and the loss in the first hours, while the groups' models are near the base.

## Departed clients and operators

An independent review found that `transition_share` can be unreachable. In the reviewer's test, 24 of a dialect's 40 former clients migrate. The group then stayed anchored,
and the rule against a second group left all 30 new clients of the dialect in the region's group, for good.

| Option | Result |
|---|---|
| End the stage some time after the last migration | Not built: a paused rollout looks the same as departed clients |
| Allow the split | Not built for the general case: the community would have two groups, of which the anchored one cannot be merged |
| Turn the split into a refit of the anchored group (chosen) | 30 of 30 new clients are in the inherited group |

A first version allowed the split below `min_group_clients` migrated clients. On `dialects-hard`, only 90 and 79 of one community's 207 clients then kept their group ID.
The refit now requires instead that the would-be child wins most of the migrated clients, which also excludes a centroid of faulty ones.
The competing stage can still last for good. It prevents only merges and retirements, and a setting ends it.

A rollback of a merge restored a pinned group with a random centroid, while its former clients stayed anchored to the successor. Former groups now resolve through undone merges.

## Runs of the final design

Simulated clients train for 48 hours of a [workload](../docs/results.md) on three nodes, and then again in a new task, whose leader is killed halfway. The vocabulary changes from 512 tokens
to 384 with other IDs, and the model's width from 48 to 64. Each row is one run, in which the applied and the acknowledged update counts were equal.

| Workload | Clients with the same group ID at the end | Of the small dialects | Of the worst community |
|---|---|---|---|
| `dialects` | 5,969 of 6,000 | 252 of 255 | 35 of 37 |
| `dialects-hard` | 11,802 of 12,000 | 501 of 526 | 60 of 68 |
| `dialects-hard`, the dialects 12 hours late (`-delay-hours 12`) | 11,799 of 12,000 | 500 of 526 | 60 of 68 |
| `languages` | 11,776 of 11,818 | 238 of 240 | 1,063 of 1,100 |
