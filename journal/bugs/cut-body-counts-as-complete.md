# A body that was cut at a multiple of 16 KiB counted as complete

**Found by** the independent tester `recorder` (a model), over TLS 1.2 and HTTP/1.1. The upload was refused as malformed instead of truncated, and a resumed one lost all its bytes.

**Cause.** TLS can return the last bytes together with the end of the stream. `io.ReadFull` drops an error that comes with a full buffer, and `net/http` reports a truncation only once.

**Fix.** The end of a body that has already failed is a truncation.

**Test.** `TestBodyThatEndsEarlyIsTruncatedAtEveryLength`.
