package acfl;

import java.io.IOException;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.NoRouteToHostException;
import java.net.UnknownHostException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import javax.net.ssl.SSLPeerUnverifiedException;

/** Repeats a request, on one node after another, until it succeeds, is refused or times out. */
final class Sender {
  /**
   * Consumes a 2xx reply, or the 416 of a Range. An IOException fails only the attempt. A failure
   * of local storage or of the token source is a LocalException instead, and ends the call.
   */
  interface ReplyReader<T> {
    T readReply(Exchange reply) throws IOException;
  }

  private static final double MIN_BACKOFF_MILLIS = 50;
  private static final double MAX_BACKOFF_MILLIS = 10_000;
  private static final int MAX_REDIRECT_COUNT = 8;
  private static final Pattern TOKEN = Pattern.compile("[!-~]+");

  private final List<Endpoint> endpoints;
  private final Options.TokenSource tokenSource;
  private final Duration requestTimeout;
  private final Duration retryTimeout;
  private final boolean isStaticHost;
  private final int maxAttemptCount;

  Sender(Options options) {
    this(options, options.taskPath);
  }

  Sender(Options options, String taskPath) {
    endpoints = new ArrayList<>();
    for (String address : options.endpoints) {
      endpoints.add(new Endpoint(address, taskPath, options));
    }
    // A random order spreads clients, and a failed node's clients, over the nodes.
    Collections.shuffle(endpoints);
    tokenSource = options.tokenSource;
    requestTimeout = options.requestTimeout;
    retryTimeout = options.retryTimeout;
    isStaticHost = options.isStaticHost;
    maxAttemptCount = Integer.MAX_VALUE;
  }

  private Sender(Sender source, int maxAttemptCount) {
    endpoints = source.endpoints;
    tokenSource = source.tokenSource;
    requestTimeout = source.requestTimeout;
    retryTimeout = source.retryTimeout;
    isStaticHost = source.isStaticHost;
    this.maxAttemptCount = maxAttemptCount;
  }

  /** Returns a sender that makes at most this many attempts of a request. */
  Sender limitAttempts(int count) {
    return new Sender(this, count);
  }

  void closeConnections() {
    endpoints.forEach(Endpoint::closeConnections);
  }

  int countEndpoints() {
    return endpoints.size();
  }

  <T> T sendRequest(Request request, ReplyReader<T> reader) throws IOException {
    return sendRequest(request, null, reader);
  }

  /** upload is null unless request is a resumable PUT. */
  <T> T sendRequest(Request request, UploadProgress upload, ReplyReader<T> reader)
      throws IOException {
    var retries = new Retries(request, upload);
    while (true) {
      Exchange.throwIfInterrupted();
      String token = getToken();
      Endpoint endpoint = endpoints.get(0);
      try {
        Request remainder = upload == null ? request : upload.takeRemainder(request);
        T result = sendAttempt(remainder, token, reader, retries, 0);
        endpoint.recordSuccess();
        return result;
      } catch (RewindException rewind) {
        retries.recordProgress();
      } catch (RefusedException | UnavailableException permanent) {
        endpoint.closeConnections();
        throw permanent;
      } catch (IOException failure) {
        endpoint.closeConnections();
        Problem refusal = Problem.findEarlyRefusal(failure);
        if (refusal != null) {
          throw new RefusedException(refusal);
        }
        retries.waitAfterFailure(failure);
      }
    }
  }

  private <T> T sendAttempt(
      Request request, String token, ReplyReader<T> reader, Retries retries, int redirectCount)
      throws IOException {
    HttpURLConnection connection = endpoints.get(0).createConnection(request.path());
    try (var exchange = new Exchange(connection, requestTimeout)) {
      retries.sendRequest(exchange, request, token);
      endpoints.get(0).recordReplyHeaders(exchange);
      int status = exchange.getStatus();
      boolean hasRange = request.headers().containsKey("Range");
      if (status / 100 == 2 || (status == Exchange.HTTP_RANGE_NOT_SATISFIABLE && hasRange)) {
        return reader.readReply(exchange);
      }
      // Only a path is followed, so the token never leaves the configured endpoints.
      String location = endpoints.get(0).removeBasePath(exchange.getHeader("Location"));
      if ((status == 307 || status == 308)
          && Request.isApiPath(location)
          && redirectCount < MAX_REDIRECT_COUNT) {
        return sendAttempt(request.replacePath(location), token, reader, retries, redirectCount + 1);
      }
      // Another endpoint can be a mirror that already has the file.
      if (isStaticHost && Problem.isFinalStatus(status) && ++retries.refusalCount >= endpoints.size()) {
        throw new RefusedException(
            new Problem(status, "not_published", connection.getURL() + "; check the URL of the published directory"));
      }
      Problem problem = Problem.readReply(exchange);
      long heldBytes = exchange.findIntegerHeader("Upload-Offset");
      if (retries.upload != null && retries.upload.rewindOffset(request, problem, heldBytes)) {
        throw new RewindException();
      }
      throw problem.isRetryable()
          ? new RetryableReplyException(problem, exchange.parseRetryAfterMillis())
          : new RefusedException(problem);
    }
  }

  private String getToken() {
    if (tokenSource == null) {
      return null;
    }
    String token;
    try {
      token = Objects.toString(tokenSource.getToken(), "").replace("\uFEFF", "").trim();
    } catch (IOException failure) {
      throw new LocalException(failure);
    }
    // HttpURLConnection would quote an illegal header value, and so the token, in its exception.
    Arguments.checkArgument(
        TOKEN.matcher(token).matches(), "the token must be one non-empty line of printable ASCII");
    return token;
  }

  private static boolean isCertificateFailure(IOException failure) {
    return failure instanceof SSLPeerUnverifiedException
        || failure.getCause() instanceof CertificateException;
  }

  private static boolean isConnectFailure(IOException failure) {
    return failure instanceof ConnectException
        || failure instanceof NoRouteToHostException
        || failure instanceof UnknownHostException
        || isCertificateFailure(failure);
  }

  /** The failures of one request. */
  private final class Retries {
    private final String description;
    private final UploadProgress upload;
    private int heldBytes;
    private int failureCount;
    private int refusalCount;
    private int consecutiveCertificateFailureCount;
    private long firstFailureTime;
    private long attemptNanos;
    private boolean isOutcomeUnknown;
    private Exchange.WriteMode writeMode = Exchange.WriteMode.PLAIN;

    Retries(Request request, UploadProgress upload) {
      description = request.method() + " " + request.path();
      this.upload = upload;
    }

    void sendRequest(Exchange exchange, Request request, String token) throws IOException {
      // An upload's query must not reset the mode that reveals an early refusal of its content.
      if (request.getContentLength() == 0) {
        exchange.sendRequest(request, token, Exchange.WriteMode.PLAIN, 0);
        return;
      }
      long startTime = System.nanoTime();
      try {
        exchange.sendRequest(request, token, writeMode, attemptNanos);
      } finally {
        attemptNanos = System.nanoTime() - startTime;
        writeMode = exchange.selectNextMode(writeMode);
      }
    }

    /** Restarts the retry timeout and the backoff if the cluster holds more bytes than before. */
    void recordProgress() {
      if (upload.getMaxHeldBytes() > heldBytes) {
        heldBytes = upload.getMaxHeldBytes();
        failureCount = 0;
        writeMode = Exchange.WriteMode.PLAIN;
      }
    }

    /** Selects the next endpoint and sleeps, or throws if no further attempt is to be made. */
    void waitAfterFailure(IOException failure) throws IOException {
      Exchange.throwIfInterrupted();
      Client.LOGGER.info(description + " on " + endpoints.get(0) + " ended with " + failure);
      Collections.rotate(endpoints, -1);
      long delayMillis = drawBackoffMillis();
      // A slow first attempt can outlast retryTimeout, and must still be followed by another.
      if (failureCount++ == 0) {
        firstFailureTime = System.nanoTime();
      }
      if (failure instanceof RetryableReplyException reply) {
        isOutcomeUnknown |= reply.isOutcomeUnknown;
        delayMillis += reply.retryAfterMillis;
      } else {
        isOutcomeUnknown |= !isConnectFailure(failure);
      }
      if (failure instanceof Exchange.ExpectationException reply) {
        delayMillis += reply.retryAfterMillis;
      }
      if (!isCertificateFailure(failure)) {
        consecutiveCertificateFailureCount = 0;
      } else if (++consecutiveCertificateFailureCount == endpoints.size()) {
        throw new UnavailableException(
            description + ": no endpoint has a trusted certificate", failure, isOutcomeUnknown);
      }
      if (failureCount == maxAttemptCount) {
        throw new UnavailableException(
            description + " failed " + failureCount + " times", failure, isOutcomeUnknown);
      }
      Duration elapsed = Duration.ofNanos(System.nanoTime() - firstFailureTime);
      if (elapsed.plusMillis(delayMillis).compareTo(retryTimeout) > 0) {
        throw new UnavailableException(
            description + " exceeded retryTimeout " + retryTimeout, failure, isOutcomeUnknown);
      }
      try {
        Thread.sleep(delayMillis);
      } catch (InterruptedException interrupt) {
        throw Exchange.convertInterrupt();
      }
    }

    /** The backoff doubles once for each pass over the nodes, so that failover stays prompt. */
    private long drawBackoffMillis() {
      double limit = MIN_BACKOFF_MILLIS * Math.pow(2, (double) failureCount / endpoints.size());
      return (long)
          (Math.min(limit, MAX_BACKOFF_MILLIS) * ThreadLocalRandom.current().nextDouble(0.5, 1));
    }
  }

  /** An upload continues at once from an earlier offset. */
  private static final class RewindException extends IOException {
    private static final long serialVersionUID = 1;
  }

  static final class RetryableReplyException extends IOException {
    private static final long serialVersionUID = 1;

    private final boolean isOutcomeUnknown;
    private final long retryAfterMillis;

    RetryableReplyException(Problem problem, long retryAfterMillis) {
      super(problem.toString());
      isOutcomeUnknown = problem.isOutcomeUnknown();
      this.retryAfterMillis = retryAfterMillis;
    }
  }
}
