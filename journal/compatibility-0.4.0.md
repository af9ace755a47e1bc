# Compatibility of 0.4.0

The fixtures test stored data on simulated disks. These checks used real processes on one machine, once each. The first three upgrades, with 600,000 parameters, passed again at `3314aebb`.

## Upgrades

| Case | Result |
|---|---|
| Four nodes of `29cdb04`, `0ed91ad`, `f8c3822` and `823a1fb`, with 1,000 and 600,000 parameters, were killed and started as 0.4.0. Their backups were restored into new clusters | Groups, events and receipts are equal, and the models bit for bit |
| Go, Python and Java devices of each of those releases: idle, killed before their upload arrived, and killed before its receipt. Half continued with the new library, and half with their own | Each pending update was applied once, and all trained on. 0.1.0 has no Java client |
| Four nodes of 0.3.1 with TLS, 2 million known clients and 600,000 parameters were killed under its `acfl bench`, at 40 check-ins a second | The conversion took 2 s, and `cluster status` succeeded after 9 s. All 2,481 acknowledged updates were applied |
| All disks had 0, 30 or 480 MiB free, for 96 groups of a million parameters | The nodes name the full disk and wait, in the last case in the middle of the conversion. With space they finish in 3 s, with every update. After the first case, 0.3.1 started again |

## The programs of 0.3.1

Its examples and its tutorial ran against the new cluster, with the new libraries and with its own. So did the PyTorch snippets of its Python page, with the new library. The Flower ones were not run, for lack of `flwr`.
Two differ, each by an upgrade step: step 6 of `protocol.sh` needs `audit`, and the tutorial prints the loss `nan` once the new library is deferred.
Every command and flag remains. The libraries lost only `is_deployed`, the model version's header and field, and the former signatures of two constructors of results.

## The testers' reproductions

They had not run since 0.3.1. Of 144 cases, 120 passed at first, and 125 at `6edde808`. The 16 adapted copies pass at `3314aebb`. The controls were not run.

**Five showed one regression.** Over `http://`, Java asked for `Connection: close`. A gateway that closed without repeating that header left a dead socket in the JDK's pool, which probes it before a `POST` but not before a `PUT`.
The retry of a resumable upload is a `POST` and then a `PUT`, so no upload ever succeeded. It is fixed.

| The others | Why they fail | Adapted |
|---|---|---|
| N1.14, N2.4, N2.5, N2.12, N5.10 | They read a working model. N1.14 also predates the `reset` event | Pass with `audit` |
| N5.8 | It does not declare its Flower client | Passes with `adds_noise=False` |
| N6.3, the stall | It restarts two of three nodes | Passes with `--trust-disk` |
| N1.5 | It grows a cluster of one node, which is refused | No |
| N2.9 | Its devices deploy every offer, and substitutes are no longer pinned. **The error reaches 4.0, against 1.08 for the initial model** | No: the changelog lists this weaker promise |
| N1.1 twice, N4.5 | They expect each resend to be a `PUT`, or a signature in the first check-in | Pass |
| N1.9, N2.5, N2.7, N3.9, N6.3, N6.5 | They already failed with 0.3.1, by their set-up. N3.9 now also needs larger disks for its groups | Pass |
| N1.11 | Its cut links stall no epoch, as with 0.3.1 | No |
