package acfl;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.zip.GZIPInputStream;

/** Buffer and stream operations that Android API level 26 lacks. */
final class Bytes {
  static final int CHUNK_LENGTH = 16 << 10;

  /** Fills the start of chunk, and returns the byte count, or -1 at the end. */
  interface Source {
    int readChunk(byte[] chunk) throws IOException;
  }

  /** Receives the first length bytes of chunk. */
  interface Sink {
    void writeChunk(byte[] chunk, int length) throws IOException;
  }

  private Bytes() {}

  static ByteBuffer allocateBuffer(int length) {
    return ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
  }

  static ByteBuffer allocateDirectBuffer(int length) {
    return ByteBuffer.allocateDirect(length).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Returns 64 lowercase hex digits. */
  static String computeSha256(ByteBuffer content) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update(content.duplicate());
      return String.format("%064x", new BigInteger(1, digest.digest()));
    } catch (NoSuchAlgorithmException error) {
      throw new AssertionError("every platform has SHA-256", error);
    }
  }

  /** Returns body if it has expectedDigest. */
  static ByteBuffer verifySha256(ByteBuffer body, String expectedDigest) throws InvalidDataException {
    String digest = computeSha256(body);
    if (!digest.equals(expectedDigest)) {
      throw new InvalidDataException("the body has SHA-256 %s, expected %s", digest, expectedDigest);
    }
    return body;
  }

  /** Returns a little-endian view of the bytes from begin to end. */
  static ByteBuffer sliceBuffer(ByteBuffer source, long begin, long end)
      throws InvalidDataException {
    if (begin < 0 || begin > end || end > source.limit()) {
      throw new InvalidDataException(
          "byte range %d to %d is outside a body of %d bytes", begin, end, source.limit());
    }
    ByteBuffer view = source.duplicate();
    // ByteBuffer's covariant overrides of these methods are absent on Android.
    Buffer bounds = view;
    bounds.limit((int) end).position((int) begin);
    return view.slice().order(ByteOrder.LITTLE_ENDIAN);
  }

  static byte[] copyBuffer(ByteBuffer source) {
    byte[] bytes = new byte[source.remaining()];
    source.duplicate().get(bytes);
    return bytes;
  }

  static InputStream openStream(ByteBuffer source) {
    return new ByteArrayInputStream(copyBuffer(source));
  }

  /** Copies the content of a gzip file, and returns its length, which is at most maxLength. */
  static long decompressBuffer(ByteBuffer source, long maxLength, Sink sink) throws IOException {
    try (var input = new GZIPInputStream(openStream(source), CHUNK_LENGTH)) {
      return copyChunks(input::read, maxLength, sink);
    }
  }

  /** Copies source to its end, and returns the byte count. */
  static long copyChunks(Source source, long maxLength, Sink sink) throws IOException {
    byte[] chunk = new byte[CHUNK_LENGTH];
    long totalLength = 0;
    for (int length = source.readChunk(chunk); length >= 0; length = source.readChunk(chunk)) {
      totalLength += length;
      if (totalLength > maxLength) {
        throw new InvalidDataException("the body exceeds %d bytes", maxLength);
      }
      sink.writeChunk(chunk, length);
    }
    return totalLength;
  }
}
