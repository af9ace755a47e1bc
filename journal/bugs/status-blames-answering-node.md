# `acfl cluster status` blamed the answering node for another's slow disk

**Found by** an independent tester (a model).

**Symptom.** Node 3 had slow fsyncs, and node 1 received the uploads and the command. The error was `node 1 cannot confirm node 1 as serving: no linearizable read within 2s`, after 1 s.

**Cause.** A call to the local node returns the handler's own error, not a `RemoteError`. That error wraps the timeout of `WaitForMargin`, which the probe took for its own.
The test of margin-check-omits-slow-node.md probed only from another node.

**Fix.** The probe reports a timeout only if its own context has ended.

**Cost.** None.

**Test.** `TestProbeNamesNodeThatLacksFragments/from_the_ingress` fails without the fix.

**Reruns.** The finder's script showed the bug before the fix, and passed twice after it. Its control passed.
