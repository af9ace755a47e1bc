package acfl;

import java.io.IOException;
import java.time.Duration;

/** The cluster or a proxy refused a request, and would refuse an unchanged retry. */
public final class RefusedException extends IOException {
  private static final long serialVersionUID = 1;

  private final int status;
  private final String code;
  private final String requestId;
  private final Duration nextUploadDelay;

  RefusedException(Problem problem) {
    super(problem.toString());
    status = problem.status();
    code = problem.code();
    requestId = problem.requestId();
    nextUploadDelay = Duration.ofSeconds(problem.nextUploadSeconds());
  }

  /** Returns the HTTP status. */
  public int getStatus() {
    return status;
  }

  /** Returns an error code of the HTTP API. */
  public String getCode() {
    return code;
  }

  /** Returns the ID under which the node has logged the request, or the empty string. */
  public String getRequestId() {
    return requestId;
  }

  /** Returns the time until the next round if the refusal is a deferral, and otherwise zero. */
  public Duration getNextUploadDelay() {
    return nextUploadDelay;
  }
}
