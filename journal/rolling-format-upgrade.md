# Changing ledger rules in a rolling upgrade

## Problem

Several fixes after 0.4.0 change what the ledger writes. A replica can apply a command long after its peers, with another release,
and the state hashes must still agree. 0.4.0 had solved that by stopping the cluster ([one-stored-format.md](one-stored-format.md)).

## Options

| Option | Result |
|---|---|
| Stop the cluster, with a second frozen state machine | Rejected: 1,400 copied lines and an outage, for a few added fields. No record needs a conversion |
| Stop the cluster, and choose the rules by each command's version | Rejected: it has the same branches as the choice below, and the outage too |
| A flag in each changed command | Rejected: each proposer would have to learn what all replicas know, and a change of the voters is no command |
| Raise the format once a majority is upgraded | Rejected: the remaining nodes would stop in the middle of the rolling restart |
| One stored version, which the leader raises once every member confirms it | Chosen |

## The rule

- A command carries the version that its proposer saw. The first one with version 6 raises the stored version of every task.
  0.4.0 already stops at such a command, and refuses such a store or backup.
- A changed rule applies only if `View.HasFormat6`, and format 5 keeps writing the same bytes. A proposer uses a new command or field only then.
- Bytes that are opaque to the ledger get fields without a switch. Their absence must be valid at any time, since 0.4.0 writes none. An owner with 0.4.0 keeps them unchanged, so an outdated value must be safe too. (I first assumed that it drops them. A field that names a client therefore outlasts an erasure by a leader of 0.4.0, and the upgrade repeats such erasures.)
- A cluster that has applied no command starts with format 6 unless a running member refuses it, so a new cluster does not depend on all of its founders being up.
  The first version asked no member, and the independent tester `redundancy` (a model) stopped three nodes of 0.4.0 with a first task (`TestFirstCommandHasFormatThatEveryRunningMemberKnows`).
  A replica with an empty state first makes a linearizable read: with a new disk it would otherwise raise the format of a mixed cluster.

## Costs

- While a member is down or runs 0.4.0, the cluster keeps the rules of format 5, with their bugs.
- A member with 0.4.0 that is down during a cluster's very first command stops when it returns, until it is upgraded.

## Evidence

`scripts/check-rolling-upgrade` ran four processes with two tasks under the `acfl verify` of 0.4.0, and returned one node to 0.4.0 on the way.
All 6,000 updates were applied once, and the state hashes agreed. In each task one of 13,000 reads violated the rule that all nodes select the same
model for a client at one version, because this release also changes the choice of an offer. With that change reverted, the run passed.
No client got an earlier entry, and keeping the old choice for the duration of an upgrade would keep its bugs as code, so the manual states the difference.
