# Graphs, external tensors and a public directory

## Problem

An app had to write its own backward pass, a LoRA task made each phone download a base of 117 MB that it had, and a phone that never trains had no way to get a model without a token and a node.

## The graph and the digests

Both are parts of the task's definition: one reserved tensor and one option. So no backup, restore, repair or migration changed. A blob of its own would have needed all four.
The node reads only the graph's inputs and outputs, with `protowire`; generated ONNX types would be thousands of lines for 13 fields. A graph with an unsupported operator still fails on the device.

External tensors are in the task's `tensors`, and the frozen body needs `?external=omit`. With a separate list, a library of 0.3 would have trained on any base, unchecked. The released Python library gets the node's message.
Hashing 117 MB costs a Go client 0.13 s of CPU at each start.

## Counting further clients

| Option | Result |
|---|---|
| The publisher counts applied updates | Not built: one client can send 100 |
| Scan the ledger for clients whose last update is after the published version | Not built: 20 million rows for each poll, and it counts updates that are still buffered, follow a trial's start, or were dropped by a reset |
| The cluster keeps each group's last published model | Not built: it alone would cover two directories, but costs another model for each group on every task's disks |
| Batches of 100 clients, with a counter in each entry | Not built: a publication falls inside a batch, so the next needs up to 200 |
| Each group keeps its last 100 distinct clients, and each model the version of the oldest | Chosen. It is exact, takes about 0.7 KB a group, and the publisher compares two integers |

The engine's property test gives each update a parameter of its own, so a head's values show which updates it holds. It fails for each of seven mutations, such as counting at acceptance or forgetting a reset.
The publisher's test changes the cluster during a pass, and crashes it; it fails for each of five mutations.

My first publisher compared with the group's model in the current manifest. A restore can bring back a merged group whose model has left it, so the manifest now keeps every group's highest version.
A crash between a model and its manifest leaves a file that differs from the next one by a few clients. Files newer than the manifest are therefore deleted at once.

## Results

The last section has the figures. The goal was 0.03 in the communities that are large enough. Those with over 400 uploading clients meet it.
Of the four with about 140, one or two missed it in each run, at 0.038 to 0.048: 100 further clients had not uploaded when the trace ended.

I expected it to help them to count from the start of the published model's trial, instead of from its release. That is as exact, and needs one more field.

| Counted from | Mean of the four communities, two seeds | Above 0.03 |
|---|---|---|
| The release | 0.022 | 3 of 8 |
| The start of the trial | 0.018 | 2 of 8 |

Which community missed changed between the runs, so the gain is within the noise, and the field was removed.

With 6.4 million parameters, publishing 12 groups took 0.8 s, and a poll without changes 0.02 s. A Go device's first selection among four took 0.26 s of CPU besides its forward passes, and an unchanged one 0.07 s (one run each, on a loaded machine).

## By size of the community

On the workload `languages`, a device that never trains has this test loss above a training client with the same data, in nats. The ranges are over communities and two runs.

| Clients that upload in 3 days | Communities | Difference | Cause |
|---|---|---|---|
| Over 400 | 10 | 0.000 to 0.011 | |
| 136 to 143 | 4 | 0.000 to 0.048 | Above 0.03 if the group was published only once |
| Up to 60, within a larger group | 2 | 0.000 to 0.005 | |
| 55 to 79, with their own group | 3 | 0.10 to 2.2 | Never published, so a relative's model or the initial one |

## Text of another language than the locale's

French text on a phone with the locale `de` kept the German model, while three of its four slots were unused. The largest groups of other locales now fill them.
The counts are of the files that 1,140 devices download in the three days of `languages`, where every locale is right, so the slots can only cost. One run each:

| Groups of other locales | Downloads | Later cost |
|---|---|---|
| None | 12,060 | |
| Each of their models | 28,140 | Three more models for each selection |
| Once while they hold a slot | 18,480 | Groups of similar size change ranks, and return |
| Once while they are published (chosen) | 17,580 | None, once the largest groups were tried |

The losses differed only as two runs do. I first chose the second row, and measured it only afterwards. A language that is not among the largest groups, or that a device starts to use later, is still missed.

## A model that was withheld after exactly enough clients

A test sent 4 updates with `min_publication_clients` at 4, and in 2 of 23 runs no model was published. An epoch had ended after the third, and released those three. The fourth was too few for a release, and stayed buffered.
A flush at that point gave the same versions. The publisher was right, since the model held three further clients. `TestBufferedUpdateDoesNotCountTowardPublication` now states that.
