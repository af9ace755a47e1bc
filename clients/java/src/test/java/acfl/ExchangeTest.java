package acfl;

import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;

import acfl.Exchange.WriteMode;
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
  private static final Request UPLOAD = new Request("PUT", "/", Map.of(), new byte[1 << 20]);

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

  private static IOException sendStalledUpload(Duration stallDuration, WriteMode mode) {
    try (var exchange = new Exchange(new StalledConnection(stallDuration), REQUEST_TIMEOUT)) {
      return assertThrows(IOException.class, () -> exchange.sendRequest(UPLOAD, null, mode, 0));
    }
  }

  private static WriteMode selectModeAfterResets(int resetCount) {
    WriteMode nextMode = WriteMode.PLAIN;
    for (int index = 0; index < resetCount; index++) {
      WriteMode mode = nextMode;
      try (var exchange = new Exchange(new StalledConnection(Duration.ZERO), Duration.ofHours(1))) {
        assertThrows(IOException.class, () -> exchange.sendRequest(UPLOAD, null, mode, 0));
        nextMode = exchange.selectNextMode(mode);
      }
    }
    return nextMode;
  }

  @Test
  public void stalledFirstAttemptEndsAtRequestTimeout() {
    IOException error = sendStalledUpload(Duration.ofMinutes(1), WriteMode.PLAIN);
    assertEquals(SocketTimeoutException.class, error.getClass());
  }

  @Test
  public void stalledAttemptAfterResetEndsAtRequestTimeout() {
    IOException error = sendStalledUpload(Duration.ofMinutes(1), selectModeAfterResets(1));
    assertEquals(SocketTimeoutException.class, error.getClass());
  }

  @Test
  public void stalledAttemptAfterTwoResetsEndsAtRequestTimeout() {
    IOException error = sendStalledUpload(Duration.ofMinutes(1), selectModeAfterResets(2));
    assertEquals(SocketTimeoutException.class, error.getClass());
  }
}
