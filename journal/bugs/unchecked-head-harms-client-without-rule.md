# A client without the device rule got offers far worse than the initial model (K5)

**Found by** the developers' compatibility check of 0.4.0. The independent reviewer `triage` (a model) found the cause and wrote the patch.

**Cause.** Such a client always got an unchecked head, even one that did not cover it, and never another group's unchecked entry, even one that did.

**Fix.** It gets the head if that covers it, else the nearest covering entry, checked or not, and only then an unchecked head. No pins return.

**Test.** `TestOfferWithoutDeviceRuleIsNoWorseThanInitialModel`: without the fix the errors were 2.12 after the language's data changed and 1.44 after a retirement, against the initial model's 1.0. Two rows of `TestOffer` state the new order.

**Remainder.** The node cannot tell these apart from harmless cases, so only the device rule helps:

- A covered client whose group changes its deltas but not its signatures sends the same requests as one that drifted along.
- An uncovered client of an unchecked group looks like an outlier that the head suits. With the initial model instead, six learning tests stayed near their initial error, since the client trains from its offer.

`TestOfferWithoutDeviceRuleSuitsClientThatLooksLikeItsGroup` is an expected failure for both, with the errors 4.18 and 1.44.
