# A client that changed its group got an older version of its substitute (partly open)

**Found by** an independent tester (a model), as a lead: in 2 of 12 runs of `sparse_history.py 905 45`, a retired group's clients got version 44 of their substitute after version 51.

**Cause.** A [pin](bad-substitutes.md) belongs to a group, and applies to its new clients too. 0.3.0 has no pins.

**Which promise.** `Acfl-Version` never falls, so the documented promise holds, whose limit names routing. P3 forbids any older model, and the check `reads` one that clients have not reported as better.

| Case | Status |
|---|---|
| A fold into a group whose reporters have rejected the later version | Kept. All 5 traced runs of the lead's retirement are of this kind, and the moved clients' loss falls. A comparison also serves earlier parameters that clients find better; ending the pin would serve the rejected model to the whole group |
| A fold into a group that has not voted, such as an idle one | Fixed if the folded group has a pin too. Otherwise open, in the expected failure below: on real processes the folded clients' error rose from 0.28 to 0.5 in 3 of 3 runs |
| The competition moves a client, also a folded group's client to another group than the successor | Open: `TestClientThatChangesGroupGetsNoOlderSubstitute` is an expected failure |

**Fix.** The successor takes the later of both groups' pins, unless its last vote was a rejection. The retirement of an unused group changes no pin.

**Tests.** `TestFoldServesNoOlderSubstitute`. `TestFoldOfTwoPinningGroupsServesNoBadSubstitute` and `TestFoldKeepsPinWhoseClientsRejectLaterVersions` guard the pins' purpose.

**Cost.** After such a fold, the successor's clients get a version that only the folded group's have evaluated.

**Failed attempt.** Ending a pin that only the successor has [served it a bad substitute](fold-ends-pin-of-successor.md), and was undone.

**Why the rest has no fix in the coordinator.** A check-in writes nothing. So a client that has received the later version and then changes its signature is indistinguishable from a new client of the pinning group with that signature.
The first must get the later version, and the second is protected only by the earlier one. Each client would have to send the versions that it has received, which changes the protocol and all libraries.
Removing the pins would bring back a worse bug, an error of 4 instead of 0.18. This one ends with the group's next votes, unless they find the older model better.
