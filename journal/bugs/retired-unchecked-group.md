# Clients that return after a retirement get an unrelated model (K50, open)

**Found by** the developers, from reading, and then reproduced on 3 nodes, with one run for each case.

**Symptom.** A community of 12 was absent for 7 days, and the reviewer retired its group into an unrelated one. Without loss reports its error on return was 1.38, against 0.09 before and 1.03 for the initial model.
It had a new group after one round, and beat the initial model after 2 and local-only training after 7. With loss reports it got its retained model, and kept its error of 0.12.

**Cause.** A model that was released unchecked has no coverage. So it is not retained, and the successor's goes to every client of that group.
That is the cause of K8, for which [routing was tried and undone](foreign-clients.md). No further fix was tried.

**Test.** `TestClientsOfRetiredUncheckedGroupGetNoHarmfulModel`, an expected failure.

## A check-in without a signature is no bug

Without a locale it got the largest group's model, as documented. For the unrelated community that model's error was 1.35 to 1.39, also under a known client ID.
An empty body declares that the client has no data yet, so nothing identifies its community. The initial model instead would raise the largest community's error from 0.06 to about 0.95.
