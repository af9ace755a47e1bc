package acfl;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Writes a body that can be downloaded again. If the file system fails, the heap holds it. */
final class CacheWriter implements BodyWriter, AutoCloseable {
  private final StoredFile file;
  private final String key;
  // Null before the first body, and after a failure.
  private StoredFile.Writer writer;
  private LocalException failure;
  // After a failure, the first heapLength bytes are the body.
  private byte[] heap = new byte[0];
  private int heapLength;

  CacheWriter(StoredFile file, String key) {
    this.file = file;
    this.key = key;
  }

  long getBodyLength() {
    return writer == null ? heapLength : writer.getBodyLength();
  }

  @Override
  public void startBody() {
    heapLength = 0;
    heap = new byte[0];
    try {
      if (failure == null) {
        writer = writer == null ? new StoredFile.Writer(file.path(), key) : writer;
        writer.startBody();
      }
    } catch (LocalException error) {
      abandonFile(error);
    }
  }

  @Override
  public void appendBytes(byte[] chunk, int length) {
    try {
      if (writer != null) {
        writer.appendBytes(chunk, length);
        return;
      }
    } catch (LocalException error) {
      moveToHeap(error, writer.getBodyLength());
    }
    extendHeap(length).put(chunk, 0, length);
  }

  /** The result is valid until the next call that writes. */
  @Override
  public ByteBuffer appendZeros(long length) {
    long startLength = getBodyLength();
    try {
      if (writer != null) {
        return writer.appendZeros(length);
      }
    } catch (LocalException error) {
      moveToHeap(error, startLength);
    }
    return extendHeap(Math.toIntExact(length));
  }

  /** The result is valid until the next call of startBody, also after close. */
  ByteBuffer getBody() throws InvalidDataException {
    return writer == null ? Bytes.sliceBuffer(ByteBuffer.wrap(heap), 0, heapLength) : writer.mapBody();
  }

  /** Frees the disk space, and invalidates the result of getBody. */
  void discardContent() {
    if (writer != null) {
      writer.discardContent();
    }
  }

  void commitFile() {
    if (failure != null) {
      throw failure;
    }
    writer.commitFile();
  }

  /** The next call that needs the body downloads it again if this one fails. */
  void tryCommitFile() {
    try {
      commitFile();
    } catch (LocalException error) {
      Client.LOGGER.warning("not caching " + file.path() + ": " + error.getMessage());
    }
  }

  @Override
  public void close() {
    try {
      if (writer != null) {
        writer.close();
      }
    } catch (LocalException error) {
      Client.LOGGER.warning("leaving a temporary file: " + error.getMessage());
    }
  }

  private void moveToHeap(LocalException error, long length) {
    try {
      extendHeap(Math.toIntExact(length)).put(Bytes.sliceBuffer(writer.mapBody(), 0, length));
    } catch (IOException secondError) {
      throw new LocalException(secondError);
    }
    discardContent();
    abandonFile(error);
  }

  private void abandonFile(LocalException error) {
    close();
    writer = null;
    failure = error;
  }

  /** Returns a view of length further bytes. */
  private ByteBuffer extendHeap(int length) {
    int start = heapLength;
    heapLength = Math.addExact(start, length);
    if (heap.length < heapLength) {
      heap = Arrays.copyOf(heap, Math.max(heapLength, start + start / 2));
    }
    return ByteBuffer.wrap(heap, start, length).slice().order(ByteOrder.LITTLE_ENDIAN);
  }
}
