# An epoch that progressed slowly was no longer reported

**Found by** a comparison of the manual with the promises of 0.4.0, by a model that had not written the change.

**Symptom.** Release 0.4.0 reports an epoch that is unpublished for 30 s, and `acfl cluster status` then fails. After the [fix of the lost zone](zone-loss-collapses-cluster.md), an epoch could stay
unpublished for minutes with no alarm, so a rolling restart would have stopped the next node of an overloaded cluster. The manual's promise had been rewritten to match.
The alarm also gave the time since the last unit of work as the epoch's age.

**Cause.** One definition of a stall served both the report and the refusal of uploads. Only the refusal had to change.

**Fix.** The status reports an epoch 30 s after its seal, with its true age. Uploads and changes of the members still depend on progress.

**Cost.** As in 0.4.0, `acfl cluster status` fails at times on a cluster whose epochs take over 30 s.

**Test.** `TestSlowEpochThatProgressesIsReportedButRefusesNoUpload` failed after 31 s without the fix. It had asserted that nothing is reported.
