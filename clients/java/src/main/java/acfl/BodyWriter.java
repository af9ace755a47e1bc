package acfl;

import java.nio.ByteBuffer;

/** The destination of a file's body. */
interface BodyWriter {
  /** Discards any earlier body. */
  void startBody();

  default void startBody(byte[] firstBytes) {
    startBody();
    appendBytes(firstBytes, firstBytes.length);
  }

  void appendBytes(byte[] chunk, int length);

  /** Appends zeros, and returns them for writing. */
  ByteBuffer appendZeros(long length);
}
