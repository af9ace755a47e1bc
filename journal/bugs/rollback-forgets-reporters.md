# A rollback could switch the release check off

**Found by** a review (a model) of the fix for [unconfirmed offers](unconfirmed-evaluation-offers.md): after a rollback with late reports, `evaluator_share` fell to 0.43.

A rollback dropped the list of reporters, which confirms their offers. It now keeps that list; only the child of a split starts without one.
Test: `TestRestartKeepsOffersOfReportersConfirmed`. There is no cost.
