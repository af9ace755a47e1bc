package acfl;

import static acfl.KnownIssue.expectFailure;
import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;

import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Map;
import org.junit.Test;

/** The request timeout of an upload whose connection accepts no byte. */
public final class ExchangeTest {
  private static final Duration REQUEST_TIMEOUT = Duration.ofMillis(50);

  /** Its first write blocks for stallDuration, and then fails. */
  private static final class StalledConnection extends HttpURLConnection {
    private final Duration stallDuration;

    StalledConnection(Duration stallDuration) {
      super(null);
      this.stallDuration = stallDuration;
    }

    @Override
    public OutputStream getOutputStream() {
      return new OutputStream() {
        @Override
        public void write(int value) throws IOException {
          try {
            Thread.sleep(stallDuration.toMillis());
          } catch (InterruptedException interrupt) {
            throw Exchange.convertInterrupt();
          }
          throw new IOException("connection reset");
        }
      };
    }

    @Override
    public void connect() {}

    @Override
    public void disconnect() {}

    @Override
    public boolean usingProxy() {
      return false;
    }
  }

  private static IOException sendStalledUpload(Duration stallDuration, boolean expectsContinue) {
    var request = new Request("PUT", "/", Map.of(), new byte[1 << 20]);
    try (var exchange = new Exchange(new StalledConnection(stallDuration), REQUEST_TIMEOUT)) {
      return assertThrows(
          IOException.class, () -> exchange.sendRequest(request, null, expectsContinue));
    }
  }

  @Test
  public void stalledFirstAttemptEndsAtRequestTimeout() {
    IOException error = sendStalledUpload(Duration.ofMinutes(1), false);
    assertEquals(SocketTimeoutException.class, error.getClass());
  }

  @Test
  public void stalledAttemptAfterResetEndsAtRequestTimeout() {
    IOException error = sendStalledUpload(Duration.ofSeconds(3), true);
    expectFailure(() -> assertEquals(SocketTimeoutException.class, error.getClass()));
  }
}
