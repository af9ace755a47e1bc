package acfl;

import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.ProtocolException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * One request and its reply.
 *
 * <p>HttpURLConnection has no write timeout. The JDK's ignores interrupts, and Android's clears the
 * interrupt status. So a worker thread makes every blocking call, while the caller watches its
 * progress. The total time has no limit, because on a slow link every retry would exceed it too.
 */
final class Exchange implements Closeable {
  /** How to send a body. HttpURLConnection reads no reply after a write that it reports failed. */
  enum WriteMode {
    PLAIN,
    /** Awaits status 100, so that a refusal before the body is read. */
    EXPECT_CONTINUE,
    /**
     * Also writes the body in one call, so that a refusal within it is read: the JDK reports a
     * failed write only at the next one. That call shows no progress, so it gets the duration of
     * the previous attempt, which was reset, and the timeout.
     */
    SINGLE_WRITE
  }

  static final int HTTP_RANGE_NOT_SATISFIABLE = 416;

  // The default of a node's limits.min_bytes_per_second.
  private static final long MIN_BYTES_PER_SECOND = 8192;
  private static final int MAX_BUFFERED_REPLY_BYTES = 1 << 20;

  private final ExecutorService worker = Executors.newSingleThreadExecutor(Exchange::createDaemon);
  private final HttpURLConnection connection;
  private final long timeoutNanos;
  // The System.nanoTime by which the written bytes have left the socket's buffer on a slow link.
  private volatile long drainTime = System.nanoTime();
  private volatile boolean isWriteIncomplete;
  private volatile boolean isBodyStarted;
  private boolean hasTimedOut;
  // Set once the connection has no unread byte of this reply.
  private boolean isReplyComplete;
  private int status;

  Exchange(HttpURLConnection connection, Duration timeout) {
    this.connection = connection;
    timeoutNanos = timeout.toNanos();
  }

  /** Restores the thread's interrupt status, and returns the exception to throw. */
  static InterruptedIOException convertInterrupt() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("the thread was interrupted");
  }

  static void throwIfInterrupted() throws InterruptedIOException {
    if (Thread.currentThread().isInterrupted()) {
      throw convertInterrupt();
    }
  }

  /** Returns once the reply's headers have arrived. token may be null. */
  void sendRequest(Request request, String token, WriteMode mode, long previousAttemptNanos)
      throws IOException {
    configureConnection(request, token);
    if (mode != WriteMode.PLAIN) {
      connection.setRequestProperty("Expect", "100-continue");
    }
    status = runOnWorker(() -> transferRequest(request, mode, previousAttemptNanos));
    isReplyComplete = status == HttpURLConnection.HTTP_NO_CONTENT;
  }

  /** Returns the mode of the attempt after this one, which had mode. */
  WriteMode selectNextMode(WriteMode mode) {
    if (!isWriteIncomplete) {
      return WriteMode.PLAIN;
    }
    if (mode == WriteMode.PLAIN) {
      return WriteMode.EXPECT_CONTINUE;
    }
    // The JDK discards the body of a reply to "Expect", so a plain attempt follows such a reply.
    boolean wasReset = isBodyStarted && !hasTimedOut;
    return mode == WriteMode.EXPECT_CONTINUE && wasReset ? WriteMode.SINGLE_WRITE : WriteMode.PLAIN;
  }

  int getStatus() {
    return status;
  }

  /** Returns the empty string for an absent header. */
  String getHeader(String name) {
    return Objects.toString(connection.getHeaderField(name), "");
  }

  /** Treats a value as absent if the cluster would refuse its echo. */
  String getOpaqueHeader(String name, int maxLength) {
    String value = getHeader(name);
    return value.length() <= maxLength && value.matches("[ -~]*") ? value : "";
  }

  /** Returns -1 unless the header is an integer. */
  long findIntegerHeader(String name) {
    return connection.getHeaderFieldLong(name, -1);
  }

  long parseIntegerHeader(String name) throws InvalidDataException {
    long value = findIntegerHeader(name);
    if (value < 0) {
      throw new InvalidDataException(
          "reply header %s is \"%.40s\", expected an integer", name, getHeader(name));
    }
    return value;
  }

  /** Accepts both forms of RFC 9110, since a proxy may send a date. */
  long parseRetryAfterMillis() {
    int seconds = connection.getHeaderFieldInt("Retry-After", -1);
    return seconds >= 0
        ? TimeUnit.SECONDS.toMillis(seconds)
        : Math.max(0, connection.getHeaderFieldDate("Retry-After", 0) - System.currentTimeMillis());
  }

  void copyBody(long maxLength, Bytes.Sink sink) throws IOException {
    InputStream body =
        runOnWorker(status < 400 ? connection::getInputStream : connection::getErrorStream);
    long length = 0;
    if (body != null) {
      try {
        length = Bytes.copyChunks(chunk -> runOnWorker(() -> body.read(chunk)), maxLength, sink);
      } finally {
        worker.submit(
            () -> {
              body.close();
              return null;
            });
      }
    }
    // The JDK reports a closed connection as the regular end of the body.
    long expectedLength = connection.getContentLengthLong();
    if (length < expectedLength) {
      throw new EOFException("the reply ended at byte " + length + " of " + expectedLength);
    }
    isReplyComplete = true;
  }

  ByteBuffer readBody() throws IOException {
    var body = new ByteArrayOutputStream();
    copyBody(MAX_BUFFERED_REPLY_BYTES, (chunk, length) -> body.write(chunk, 0, length));
    return ByteBuffer.wrap(body.toByteArray());
  }

  @Override
  public void close() {
    worker.shutdown();
    if (!isReplyComplete) {
      closeInBackground(connection::disconnect);
    }
  }

  /** Does not wait, because closing a TLS socket of the JDK blocks while a write is blocked. */
  static void closeInBackground(Closeable resource) {
    Callable<Void> action =
        () -> {
          resource.close();
          return null;
        };
    createDaemon(new FutureTask<>(action)).start();
  }

  /** Waits until operation ends, makes no progress for the timeout, or the caller is interrupted. */
  private <T> T runOnWorker(Callable<T> operation) throws IOException {
    throwIfInterrupted();
    drainTime = System.nanoTime();
    Future<T> result = worker.submit(operation);
    try {
      while (true) {
        try {
          return result.get(computeRemainingNanos(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException timeout) {
          if (computeRemainingNanos() <= 0) {
            hasTimedOut = true;
            throw new SocketTimeoutException(
                "no progress within requestTimeout " + Duration.ofNanos(timeoutNanos));
          }
        }
      }
    } catch (InterruptedException interrupt) {
      throw convertInterrupt();
    } catch (ExecutionException failure) {
      throw failure.getCause() instanceof IOException cause ? cause : new IOException(failure);
    } finally {
      result.cancel(true);
    }
  }

  private void configureConnection(Request request, String token) throws IOException {
    connection.setRequestMethod(request.method());
    connection.setUseCaches(false);
    connection.setRequestProperty("User-Agent", "acfl-java");
    // Android would otherwise decompress a proxy's gzip, which invalidates byte ranges.
    connection.setRequestProperty("Accept-Encoding", "identity");
    if (token != null) {
      connection.setRequestProperty("Authorization", "Bearer " + token);
    }
    long readTimeoutNanos = timeoutNanos;
    if (request.body() != null) {
      connection.setDoOutput(true);
      connection.setFixedLengthStreamingMode(request.getContentLength());
      connection.setRequestProperty("Content-Type", "application/octet-stream");
      readTimeoutNanos += computeDrainNanos(request.getContentLength());
    }
    request.headers().forEach(connection::setRequestProperty);
    connection.setConnectTimeout((int) TimeUnit.NANOSECONDS.toMillis(timeoutNanos));
    connection.setReadTimeout((int) TimeUnit.NANOSECONDS.toMillis(readTimeoutNanos));
  }

  private int transferRequest(Request request, WriteMode mode, long previousAttemptNanos)
      throws IOException {
    connection.connect();
    // disconnect has no effect while the connection is being opened.
    throwIfInterrupted();
    long startTime = System.nanoTime();
    drainTime = startTime;
    if (request.body() != null) {
      int contentLength = request.getContentLength();
      isWriteIncomplete = true;
      try (OutputStream output = connection.getOutputStream()) {
        isBodyStarted = true;
        int chunkLength = Bytes.CHUNK_LENGTH;
        if (mode == WriteMode.SINGLE_WRITE) {
          chunkLength = contentLength;
          drainTime = startTime + previousAttemptNanos;
        }
        for (int offset = 0; offset < contentLength; ) {
          int length = Math.min(chunkLength, contentLength - offset);
          output.write(request.body(), request.bodyOffset() + offset, length);
          offset += length;
          long elapsedNanos = System.nanoTime() - startTime;
          drainTime = startTime + Math.max(elapsedNanos, computeDrainNanos(offset));
        }
      } catch (ProtocolException refusal) {
        if (mode == WriteMode.PLAIN) {
          throw refusal;
        }
        // The JDK throws this for a status other than 100, and discards the reply's body.
        // With doInput set, reading a header would send the request again.
        connection.setDoInput(false);
        throw new ExpectationException(connection.getResponseCode(), parseRetryAfterMillis());
      }
      isWriteIncomplete = false;
    }
    int replyStatus = connection.getResponseCode();
    if (replyStatus <= 0) {
      throw new InvalidDataException("the reply is not HTTP");
    }
    return replyStatus;
  }

  private long computeRemainingNanos() {
    return drainTime - System.nanoTime() + timeoutNanos;
  }

  private static long computeDrainNanos(long byteCount) {
    return TimeUnit.SECONDS.toNanos(byteCount) / MIN_BYTES_PER_SECOND;
  }

  /** The reply to "Expect: 100-continue" had another status. */
  static final class ExpectationException extends IOException {
    private static final long serialVersionUID = 1;

    final int status;
    final long retryAfterMillis;

    ExpectationException(int status, long retryAfterMillis) {
      super("the reply before the request's body has status " + status);
      this.status = status;
      this.retryAfterMillis = retryAfterMillis;
    }
  }

  private static Thread createDaemon(Runnable action) {
    var thread = new Thread(action, "acfl-request");
    thread.setDaemon(true);
    return thread;
  }
}
