# A public model's running statistics were the mean of 5 clients (R5.4)

**Found by** the independent tester `access` (a model): `published_statistics_are_of_five_clients.py`. The last 5 of 105 clients had 99.6% of the squared weight in the published `running_mean`.

**Cause.** Each round replaces the served statistics, and the publisher counted only the contributors to the trained tensors.

**Invariant.** Two public models of a group have the same statistics, or means of disjoint rounds that each had `min_publication_clients` distinct clients.

**Fix.** A group averages its rounds, each weighted by its new clients, until they have that many. It keeps the last complete mean.
A head has a contribution version only while that mean exists, and the publisher reads the head with it from `GET /v1/groups/{id}/public-model`.

| Rejected | Objection |
|---|---|
| Serve a slow average to all clients | It delays the statistics of every task by 100 clients, also of those that never publish |
| Rounds of 100 clients | A smaller group would never update its statistics |
| A sliding mean for publication | Two of them can differ by one round |
| Attach the mean to each entry | Every head, trial and checkpoint would store one more vector. The publisher reads a head soon after its release, so the means are usually the same |

**Cost.** Two more vectors of the statistics' size in each group. The published statistics are up to 200 contributors old, and no trial has evaluated them; a device still compares the model with its incumbent.
Only updates that were trained from the round's statistics count, at most 24 in a release, so a group's first publication comes later. After the upgrade each group starts without a mean.
I did not measure the accuracy of a published BatchNorm model, and [the first one was bad](published-statistics-of-earlier-weights.md).

**Tests.** `TestPublishableStatisticsHoldAllPublicationClients` was an expected failure on the served model, and now reads the public one.
`TestPublishedStatisticsAreTheMeanOfAllPublicationClients` runs the publisher on a cluster, and got 3 for 2 with the former export.
