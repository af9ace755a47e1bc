# A retirement deleted the model that awaited approval

**Found by** an independent tester (a model), with `retirement_drops_model_awaiting_approval.py`.

During a pause the reviewer retired a departed community, and the successor's approval then got 409. The vector of that model had no policy for folds, so each fold dropped it.
The successor now keeps it, as it keeps its served model. The folded group's own waiting model ends with that group; its candidate still enters the mix.

**Test.** `TestFoldKeepsTheModelThatAwaitsApproval`. There is no cost.
