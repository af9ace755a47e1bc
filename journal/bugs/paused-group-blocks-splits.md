# A paused group without clients blocked its neighbor's splits

Found by an independent tester (a model).

- **How it showed.** A dialect got no group in 10 days (error 0.68), until the neighbor's releases were resumed.
- **Cause.** Each review proposed the paused group's retirement, and so skipped the successor. The engine then dropped the intent.
- **Fix.** The reviewer asks the engine's own rule (`State.CheckFold`) before a retirement, a merge, or a replacement at `max_groups`.
- **Test.** `TestPausedAbsentGroupDoesNotBlockSplits`.
