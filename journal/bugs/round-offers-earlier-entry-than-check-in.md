# A round was offered an earlier entry than the same client's plain check-in

**Found by** the independent tester `devices` (a model): `round_offers_earlier_entry_than_check_in.py`, in all four libraries and without a fault. It breaks P3.

**Cause.** A check-in without `Acfl-Decide` gets a group's latest entry, but the node returned `Acfl-Received` only to a deciding client. So the next round got the older head of a split's child.

**Fix.** Every reply extends the token. The libraries already stored and echoed it in every check-in.

**Rejected.** Also using the token to select a plain check-in's offer. That is a latest entry already, and a paused child would start to follow its parent.

**Test.** `TestRandomHistoriesKeepTheInvariantsOfTheRegistry` now has devices that alternate between the two kinds; 4 of its 12 histories failed before.
