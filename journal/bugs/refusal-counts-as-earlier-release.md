# Any refusal of the release probe counted as an earlier release

**Found by** an independent tester (a model). It was a regression from 0.3.0.

**Symptom.** One voter's disk was full while node 4 was added. Node 4 then answered a task's creation and a restore with a final 409,
"nodes [1] run an earlier release", although all nodes ran one binary.

**Cause.** `ListOutdatedVoters` took every `RemoteError` for a missing method, also the lagging voter's "node 4 is not a member".

**Fix.** `transport.IsUnknownMethod` is the only test for a missing method, next to the code that writes that error. A voter with any other refusal counts as silent:
during an upgrade the request waits up to 15 s for it, and otherwise not at all.

**Other uses of `RemoteError`.** The member probe only reports its text. A blob derivation falls back to a copy after any refusal, which is correct, since a derivation can also fail in this release.

**Test.** `TestVoterThatDoesNotKnowCallerIsNotOutdated` fails without the fix. The finder's script and its control pass on real processes.

**Cost.** None.
