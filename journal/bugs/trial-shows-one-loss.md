# A trial or a merge could show one client's loss

The events, the group history, the metrics and successor tasks were read for values that fewer than `min_release_clients` clients determine. This was a review of the code, not a run.

| Route | Finding |
|---|---|
| A group's last trial, in the API, Prometheus and the dashboard | A trial ends once every client has voted, even one. Its mean is then that client's loss change, and with two the standard error gives both. It is now omitted |
| A merge's `measured_loss_gain` | The same, for ever, and a merged group often has few clients. It is now omitted; stored events keep theirs |
| History | It samples only the means that change by batches |
| Metrics | Batches too. If a few clients repeat their values, enough batches solve for each, as with releases. The standard error also lets all but two of a batch learn those two values |
| Successor tasks | They copy no model, loss, metric or centroid |
| Staleness, support and the clipped share | They change with each update, and show its delay, its weight and whether it was clipped, but none of its values |
