package acfl;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** A reply other than 2xx, and the rules for it. code is empty for a proxy's transient error. */
record Problem(int status, String code, String detail, long nextUploadSeconds) {
  static final String TASK_MISMATCH = "task_mismatch";
  static final String PROXY_REFUSED = "proxy_refused";

  // This client sends only complete bodies, so truncated_body always means a failed transfer.
  private static final List<String> TRANSIENT_REFUSAL_CODES =
      Arrays.asList("body_timeout", "overloaded", "rate_limited", "truncated_body", "unavailable");
  // 400 and 404 are absent: a load balancer also sends them for a broken transfer or backend.
  private static final List<Integer> PROXY_REFUSAL_STATUSES =
      Arrays.asList(403, 405, 407, 411, 414, 415, 431, 501, 505);

  Problem(int status, String code, String detail) {
    this(status, code, detail, 0);
  }

  static Problem readReply(Exchange reply) {
    int status = reply.getStatus();
    try {
      JsonObject json = Json.parseObject(reply.readBody());
      if (json.getField("status", Long.class) == status) {
        return new Problem(
            status,
            json.getField("code", String.class),
            json.getField("detail", String.class),
            json.hasField("next_upload_s") ? json.getField("next_upload_s", Long.class) : 0);
      }
    } catch (IOException error) {
      Client.LOGGER.fine("the reply with status " + status + " is not a node's: " + error);
    }
    return switch (status) {
      // The JDK discards the body of a 401 after a streamed request.
      case 401 -> new Problem(status, "unauthenticated", "the token is missing or was rejected");
      case 413 -> new Problem(status, "body_too_large", "the body exceeds a proxy's limit");
      default ->
          new Problem(
              status,
              PROXY_REFUSAL_STATUSES.contains(status) ? PROXY_REFUSED : "",
              "the reply is not from a node");
    };
  }

  boolean isOutcomeUnknown() {
    return code.isEmpty()
        || (status >= 500 && !code.equals(PROXY_REFUSED) && !isTransientRefusal());
  }

  boolean isRetryable() {
    return isOutcomeUnknown() || isTransientRefusal();
  }

  private boolean isTransientRefusal() {
    return TRANSIENT_REFUSAL_CODES.contains(code);
  }

  @Override
  public String toString() {
    return (code + " (HTTP " + status + "): " + detail).trim();
  }
}
