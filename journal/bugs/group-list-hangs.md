# Listing thousands of groups hung

**Found by** an independent tester (a model).

**Symptom.** With 4,096 groups `GET /v1/groups` gave no reply in 60 s, and each abandoned request kept about 300 MB.

**Cause.** Each request computed all eigenvectors of a matrix of the groups' distances, for the map.

**Fix.** A subspace iteration finds the two leading components, in time and memory that are linear in the group count. All requests for a version share one result.

**Cost.** Above 9 groups the components are approximate if the leading eigenvalues are almost equal.

**Test.** `TestRepeatedGroupListAllocatesNoMatrix`, which was an expected failure.
