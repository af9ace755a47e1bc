# A damaged SQLite header failed every call of Python's `select_model`

**Found by** the independent tester `libraries` (a model): `damaged_selection_blocks_python.py`. 33 of 600 bit flips failed every later call; 374 did in 0.4.0.

**Cause.** Only a wrong checksum counted as damage. A file with a damaged header or schema looks like another program's or a later release's, which must not be truncated.

**Fix.** Such a file is renamed to `PATH-damaged`, so nothing is lost and no content blocks the device. A locked file and an error of the disk still fail the call, and change nothing.

**Rejected.** Searching the bytes for the owner's name: it misses a file of zeros, and reading the file releases another thread's POSIX lock.

**Cost.** The last damaged file stays on the disk.

**Tests.** `test_state_with_a_damaged_header_is_replaced` was an expected failure, and now flips a bit in each byte of the header and the schema. `test_unrecognized_state_file_is_renamed_and_a_locked_one_is_kept`.
