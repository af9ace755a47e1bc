# A resumed node answered asks from its stale state (R3.9)

**Found by** the independent tester `history` (a model): `resumed_node_answers_ask_from_stale_state.py`. A paused follower named a merged group, omitted a withdrawal and deferred an eligible client for a day.

**Cause.** An ask returns no model, so it skipped the linearizable read unless it failed. But its reply names a group, and can withdraw a model or defer the client.

**Fix.** The special path is deleted. A lease would have kept it for plain invitations, at the price of a state and a clock.

**Cost.** Each ask waits for a batched ReadIndex, and needs a quorum.

**Test.** `TestLaggingNodeAnswersNoAskFromStaleState`.
