package acfl;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** A reply other than 2xx, and the rules for it. code is empty for a proxy's transient error. */
record Problem(int status, String code, String detail, long nextUploadSeconds, String requestId) {
  static final String TASK_MISMATCH = "task_mismatch";

  // This client sends only complete bodies, so truncated_body always means a failed transfer.
  private static final List<String> TRANSIENT_REFUSAL_CODES =
      Arrays.asList("body_timeout", "overloaded", "rate_limited", "truncated_body", "unavailable");

  Problem(int status, String code, String detail) {
    this(status, code, detail, 0, "");
  }

  static Problem readReply(Exchange reply) {
    int status = reply.getStatus();
    try {
      JsonObject json = Json.parseObject(reply.readBody());
      String code = json.getField("code", String.class);
      if (json.getField("status", Long.class) == status && getNodeStatus(code) == status) {
        return new Problem(
            status,
            code,
            json.hasField("detail") ? json.getField("detail", String.class) : "",
            json.hasField("next_upload_s") ? json.getField("next_upload_s", Long.class) : 0,
            json.hasField("request_id") ? json.getField("request_id", String.class) : "");
      }
    } catch (IOException error) {
      Client.LOGGER.fine("the reply with status " + status + " is not a node's: " + error);
    }
    return convertStatus(status);
  }

  private static Problem convertStatus(int status) {
    return switch (status) {
      // The JDK discards the body of a 401 after a streamed request.
      case 401 -> new Problem(status, "unauthenticated", "the token is missing or was rejected");
      case 413 -> new Problem(status, "body_too_large", "the body exceeds a proxy's limit");
      default -> new Problem(status, "", "the reply has no problem document of a node");
    };
  }

  /** Returns the final refusal of an Expect header that failure reports, or null. */
  static Problem findEarlyRefusal(IOException failure) {
    if (failure instanceof Exchange.ExpectationException reply) {
      Problem problem = convertStatus(reply.status);
      return problem.isRetryable() ? null : problem;
    }
    return null;
  }

  /** Reports whether a static host would send status again. */
  static boolean isFinalStatus(int status) {
    return status / 100 == 4 && status != 408 && status != 429;
  }

  /** Reports whether failure is one of the device's storage or token source. */
  static boolean isLocalFailure(Throwable failure) {
    return (failure instanceof IOException || failure instanceof LocalException)
        && !(failure instanceof RefusedException || failure instanceof UnavailableException);
  }

  /** A gateway can send problem documents too, so only these codes identify a node's. */
  private static int getNodeStatus(String code) {
    return switch (code) {
      case "invalid_request", "malformed_body", "truncated_body" -> 400;
      case "unauthenticated" -> 401;
      case "client_blocked", "forbidden", "invalid_ticket" -> 403;
      case "group_not_found", "model_not_found", "not_found", "receipt_not_found",
          "task_not_found" -> 404;
      case "method_not_allowed" -> 405;
      case "precondition_failed" -> 412;
      case "body_timeout" -> 408;
      case "offset_mismatch", "operation_rejected", "sequence_conflict", "sequence_superseded",
          "task_conflict", TASK_MISMATCH, "window_exhausted" -> 409;
      case "task_ended", "ticket_expired" -> 410;
      case "body_too_large" -> 413;
      case "infinite_value", "invalid_example_count", "invalid_metadata", "invalid_settings",
          "missing_tensor", "nan_value", "shape_mismatch", "unknown_tensor", "unsupported_dtype",
          "value_too_large" -> 422;
      case "rate_limited" -> 429;
      case "internal" -> 500;
      case "outcome_unknown", "overloaded", "unavailable" -> 503;
      default -> 0;
    };
  }

  boolean isOutcomeUnknown() {
    return code.isEmpty() || (status >= 500 && !isTransientRefusal());
  }

  boolean isRetryable() {
    return isOutcomeUnknown() || (isTransientRefusal() && nextUploadSeconds == 0);
  }

  private boolean isTransientRefusal() {
    return TRANSIENT_REFUSAL_CODES.contains(code);
  }

  @Override
  public String toString() {
    String suffix = requestId.isEmpty() ? "" : " (request ID " + requestId + ")";
    return (code + " (HTTP " + status + "): " + detail).trim() + suffix;
  }
}
