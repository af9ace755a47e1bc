package acfl;

import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * A failure of the device's storage or token source, or an interrupt, which no retry follows. A
 * public method throws its cause. The application's own UncheckedIOException passes unchanged.
 */
final class LocalException extends UncheckedIOException {
  private static final long serialVersionUID = 1;

  LocalException(IOException cause) {
    super(cause);
  }
}
