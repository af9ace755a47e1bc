# Ten of 1,000 random histories harmed an honest group

Found by the engine's own property test: K18.

| Seeds | Cause | Fix |
|---|---|---|
| 212, 393, 405, 682, 948, 998 | A group that was too small to release took over a trained one. Its old buffer was then released as if fresh, and pulled the model back toward its bases | After a fold or a followed prediction, the base advances until the target is not behind the candidate (`advanceBase`) |
| 163, 205, 596 | The trust region clipped the steps, so the step size grew to 16. The target at that size supported copying a wrong prediction | The copy is also limited by the clipped step (`limitPriorMovement`) |
| 184 | A folded buffer had 25 times the coefficients of its damped successor, so one client dominated for 28 epochs | Folded coefficients are at most the successor's fresh ones (`limitBufferWeight`) |

`go test ./internal/learn/engine -histories 1000 -run RandomHistories` passes with its limits unchanged. Seeds 163, 184, 212, 596 and 682 run by default.
An earlier attempt rebased the whole buffer, which overshot in seed 404.

**Cost.** Without loss reports the mean gap is unchanged: 0.043 on `dialects` and 0.075 on `languages` (seed 1, in process).
