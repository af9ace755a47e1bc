package acfl;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/** The transfer of a body into a StoredFile. Each attempt continues where the last one ended. */
final class Download implements AutoCloseable {
  /** Validates and decodes a complete body. */
  interface Decoder<T> {
    T decodeBody(ByteBuffer body) throws IOException;
  }

  /** Validates the headers of a reply before its body is read. */
  interface Verifier {
    void verifyReply(Exchange reply) throws IOException;
  }

  private final CacheWriter writer;
  private final long maxBodyBytes;
  // The headers that request the missing bytes. Empty if the next attempt starts from the first.
  private final Map<String, String> rangeHeaders = new HashMap<>();

  Download(StoredFile file, String key, long maxBodyBytes) {
    this.maxBodyBytes = maxBodyBytes;
    writer = new CacheWriter(file, key);
  }

  /** Appends a range, or replaces the body by any other reply. */
  void appendReply(Exchange reply) throws IOException {
    boolean isRangeExpected = !rangeHeaders.isEmpty();
    rangeHeaders.clear();
    if (reply.getStatus() == Exchange.HTTP_RANGE_NOT_SATISFIABLE) {
      // A chunked reply was cut after its last byte. Decoding rejects an incomplete body.
      return;
    }
    String range = reply.getHeader("Content-Range");
    if (reply.getStatus() != HttpURLConnection.HTTP_PARTIAL) {
      writer.startBody();
    } else if (!isRangeExpected || !range.startsWith("bytes " + writer.getBodyLength() + "-")) {
      throw new InvalidDataException(
          "Content-Range is \"%.60s\", expected offset %d", range, writer.getBodyLength());
    }
    String etag = reply.getHeader("ETag");
    try {
      reply.copyBody(maxBodyBytes - writer.getBodyLength(), writer::appendBytes);
    } catch (InvalidDataException oversized) {
      writer.startBody();
      throw oversized;
    } catch (IOException failure) {
      if (!etag.isEmpty()) {
        rangeHeaders.put("Range", "bytes=" + writer.getBodyLength() + "-");
        rangeHeaders.put("If-Range", etag);
      }
      throw failure;
    }
  }

  /** Gets the missing bytes from path. The retry timeout restarts while the body grows. */
  <T> T completeBody(Sender sender, String path, Decoder<T> decoder) throws IOException {
    return completeBody(sender, path, reply -> {}, decoder);
  }

  <T> T completeBody(Sender sender, String path, Verifier verifier, Decoder<T> decoder)
      throws IOException {
    while (true) {
      long startLength = writer.getBodyLength();
      try {
        return sender.sendRequest(
            new Request("GET", path, rangeHeaders, null),
            reply -> {
              verifier.verifyReply(reply);
              appendReply(reply);
              return decodeBody(decoder);
            });
      } catch (UnavailableException timeout) {
        // A reply with an error status may carry Retry-After, which a restart would ignore.
        if (writer.getBodyLength() <= startLength
            || timeout.getCause() instanceof Sender.RetryableReplyException) {
          throw timeout;
        }
      }
    }
  }

  <T> T decodeBody(Decoder<T> decoder) throws IOException {
    try {
      return decoder.decodeBody(writer.getBody());
    } catch (IOException failure) {
      // An invalid body is not progress.
      writer.startBody();
      throw failure;
    }
  }

  /** Invalidates the decoder's buffer, whose mapping would retain its disk space after close. */
  void discardBody() {
    writer.discardContent();
  }

  /** Replaces the StoredFile. Without this call, close discards the body. */
  void commitFile() {
    writer.commitFile();
  }

  /** Is commitFile for a cache, whose failure fails no call. */
  void tryCommitFile() {
    writer.tryCommitFile();
  }

  @Override
  public void close() {
    writer.close();
  }
}
