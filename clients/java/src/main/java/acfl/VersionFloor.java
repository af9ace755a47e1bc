package acfl;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;

/**
 * What the client has received. The file's key is the task ID, and its body is the highest version,
 * as a little-endian u64, and the last token of Acfl-Received.
 */
final class VersionFloor {
  record Value(String taskId, long version, String receivedToken) {}

  private final StateDirectory directory;
  // Newer than the file, or null. Its loss is safe, because no node serves an older version.
  private Value unsaved;

  VersionFloor(StateDirectory directory) {
    this.directory = directory;
  }

  Path getPath() {
    return directory.getFile("version").path();
  }

  Value loadValue(String taskId) throws IOException {
    if (unsaved != null && unsaved.taskId.equals(taskId)) {
      return unsaved;
    }
    StoredFile.Content content;
    try {
      content = new StoredFile(getPath()).readContent();
    } catch (InvalidDataException error) {
      throw new IOException(
          error.getMessage() + "; delete it to continue without the version floor", error);
    }
    if (content == null || !content.key().equals(taskId)) {
      return new Value(taskId, 0, "");
    }
    ByteBuffer body = content.body();
    return new Value(taskId, body.getLong(), StandardCharsets.US_ASCII.decode(body).toString());
  }

  /** Keeps value in memory if it cannot be written. */
  void saveValue(Value value) {
    byte[] token = value.receivedToken.getBytes(StandardCharsets.US_ASCII);
    ByteBuffer body = Bytes.allocateBuffer(Long.BYTES + token.length);
    try {
      new StoredFile(getPath())
          .writeContent(value.taskId, body.putLong(value.version).put(token).array());
      unsaved = null;
    } catch (LocalException error) {
      unsaved = value;
      Client.LOGGER.warning("keeping the version floor in memory: " + error.getMessage());
    }
  }
}
