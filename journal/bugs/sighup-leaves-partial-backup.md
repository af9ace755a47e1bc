# SIGHUP left a partial backup file

**Found by** an independent tester (a model), as a lead.

**Symptom.** A closed terminal ended `acfl backup` and left its hidden temporary file.

**Cause.** Only SIGINT and SIGTERM cancelled a command.

**Fix.** SIGHUP does too, except for `acfl serve` and under `nohup`.

**Test.** `TestSIGHUPLeavesNoPartialBackup`.

**Cost.** None.
