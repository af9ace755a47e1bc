package acfl;

import java.util.HashMap;
import java.util.Map;

/** The state of a resumable PUT during one call. docs/api.md has the protocol. */
final class UploadProgress {
  // The first byte of the next request. At the body's length, that request queries the offset.
  private int offset;
  // The highest offset that the cluster has reported.
  private int maxHeldBytes;

  UploadProgress(int offset) {
    this.offset = offset;
  }

  int getMaxHeldBytes() {
    return maxHeldBytes;
  }

  /** Returns the next request of put. Unless rewindOffset follows, the one after it is a query. */
  Request takeRemainder(Request put) {
    int begin = offset;
    offset = put.body().length;
    if (begin == 0) {
      return put;
    }
    Map<String, String> headers = new HashMap<>(put.headers());
    headers.put("Content-Type", "application/partial-upload");
    headers.put("Upload-Offset", Integer.toString(begin));
    return new Request("POST", put.path(), headers, put.body(), begin);
  }

  /** Reports whether the refusal of request asks for an earlier offset, and then selects that. */
  boolean rewindOffset(Request request, Problem problem, long heldBytes) {
    int status = problem.status();
    // A node of release 0.3, or a gateway, can permit only the PUT. A gateway can also remove the
    // offset, which makes the request invalid.
    boolean isUnsupported =
        status == 405
            || problem.code().equals("invalid_request")
            || (problem.code().isEmpty() && status < 500 && status != 408 && status != 429);
    if (request.bodyOffset() == 0 || !(isUnsupported || problem.code().equals("offset_mismatch"))) {
      return false;
    }
    offset = heldBytes >= 0 && heldBytes < request.bodyOffset() ? (int) heldBytes : 0;
    maxHeldBytes = Math.max(maxHeldBytes, offset);
    return true;
  }
}
