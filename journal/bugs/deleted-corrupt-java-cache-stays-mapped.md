# Deleting a corrupt Java cache file frees no space

**Found by** an independent tester (a model).

**Symptom.** A corrupt `frozen.acfl` is still mapped when it is deleted. Without space for two copies, three calls fail.

**Cause.** The checksum was computed over a mapping, which only the garbage collector releases.

**Fix.** It is computed from a stream, and only a valid file is mapped. That applies to every stored file.

**Cost.** With 20 MB of frozen tensors on a loaded host, a new process had its cached reference after 178 to 195 ms, against 113 to 158 ms (three runs each).

**Test.** `corruptFileIsNotMapped` fails without the fix. With a real node and a file system of 30 MiB, the first call after the corruption failed with `ENOSPC` before the fix, and succeeded after it.
