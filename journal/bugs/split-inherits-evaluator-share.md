# A community without held-out data got no release after its split

**Found by** an independent tester (a model), with `split_group_inherits_evaluator_share.py`.

Twenty devices that never offered to evaluate were split from a language that does. Their group stayed checked, and served the parent's model for a week.
Both sides of a split kept the share of evaluators with its full weight of 200, although it described the other side's clients too.

**Fix.** Whenever a group's clients change, those shares keep a weight of 10, and the credit for answered requests ends. Test: `TestSplitSideWithoutEvaluatorsBecomesUnchecked`.

**Cost.** A group whose share is near a quarter can be unchecked by chance in its first updates after such an event.
