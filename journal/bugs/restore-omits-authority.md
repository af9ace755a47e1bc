# The restore procedure omitted the authority

**Found by** an independent tester (a model), as a lead.

**Symptom.** On processes, a client that trusted the old `ca.pem` could not verify the new cluster.

**Cause.** `acfl init` generates a new authority, and the manual named only the token and ticket keys.

**Fix.** The manual has the steps: copy the authority, and renew the certificates.

**Test.** None in the repository. With those steps the same client got 200 from a three-node cluster.

**Cost.** None.
