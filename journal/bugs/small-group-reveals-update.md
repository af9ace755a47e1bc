# A small group's model reveals the direction of one update

**Found by** the developers, from reading (K42). It was not shown on processes.

**Symptom.** A group of 4 clients never releases. Yet its served model moves by 0.56 if an epoch's only update points toward another group's model, and stays if that update is negated.

**Cause.** Such a group copies the other groups' movement as far as each epoch's updates support. An epoch can have one update, and the share has 9 values, or about 3 bits.

**Not fixed.** The group has fewer than `min_release_clients` clients, so any choice of the share by its data depends on too few. Without its data, it either stays at the initial model or follows a prediction that may harm it.
Pooling several epochs would reveal less, but not nothing, and was not tried.

**Test.** `TestModelOfSmallGroupDoesNotRevealDirectionOfOneUpdate` is an expected failure.
