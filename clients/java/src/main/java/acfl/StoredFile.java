package acfl;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.io.UTFDataFormatException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.zip.CRC32;

/**
 * A checksummed file of the state directory, which is replaced atomically and durably.
 *
 * <pre>
 * format version: u32 | key length: u16 | key: modified UTF-8 | body | CRC-32 of all before: u32
 * </pre>
 *
 * Integers are big-endian. The key identifies the body, such as by its task ID. A failure of the
 * file system is a LocalException, so that {@link Sender} does not retry it.
 */
record StoredFile(Path path) {
  // A mapping has at most 2^31 - 1 bytes.
  static final long MAX_BODY_BYTES = Integer.MAX_VALUE - (1 << 17);

  private static final int FORMAT_VERSION = 1;

  /** body is mapped into memory, and stays valid after the file is replaced. */
  record Content(String key, ByteBuffer body) {}

  private interface Operation<T> {
    T runOperation() throws IOException;
  }

  /** Returns null if the file does not exist. */
  Content readContent() throws InvalidDataException {
    if (Files.notExists(path)) {
      return null;
    }
    if (!runUnchecked(this::hasValidChecksum)) {
      throw new InvalidDataException("%s is corrupt: its checksum does not match", path);
    }
    ByteBuffer bytes = mapFile(path);
    int bodyEnd = bytes.limit() - Integer.BYTES;
    if (bytes.getInt(0) != FORMAT_VERSION) {
      throw new InvalidDataException(
          "%s has format version %d, expected %d", path, bytes.getInt(0), FORMAT_VERSION);
    }
    int keyEnd = Integer.BYTES + Short.BYTES + bytes.getChar(Integer.BYTES);
    InputStream key = Bytes.openStream(Bytes.sliceBuffer(bytes, Integer.BYTES, keyEnd));
    return new Content(
        runUnchecked(() -> new DataInputStream(key).readUTF()),
        Bytes.sliceBuffer(bytes, keyEnd, bodyEnd));
  }

  /** Reads without a mapping, so that the deletion of a corrupt file frees its disk space. */
  private boolean hasValidChecksum() throws IOException {
    long remainingLength = Files.size(path) - Integer.BYTES;
    if (remainingLength < Integer.BYTES + Short.BYTES) {
      return false;
    }
    try (var input = new DataInputStream(Files.newInputStream(path))) {
      var checksum = new CRC32();
      byte[] chunk = new byte[Bytes.CHUNK_LENGTH];
      while (remainingLength > 0) {
        int length = (int) Math.min(remainingLength, chunk.length);
        input.readFully(chunk, 0, length);
        checksum.update(chunk, 0, length);
        remainingLength -= length;
      }
      return input.readInt() == (int) checksum.getValue();
    }
  }

  /** Compares the key without a mapping, which would retain the disk space of a deleted file. */
  boolean hasKey(String key) {
    if (Files.notExists(path)) {
      return false;
    }
    try (var input = new DataInputStream(Files.newInputStream(path))) {
      return input.readInt() == FORMAT_VERSION && input.readUTF().equals(key);
    } catch (EOFException | UTFDataFormatException corruptHeader) {
      return false;
    } catch (IOException error) {
      throw new LocalException(error);
    }
  }

  /** Reads content that can be downloaded again. Returns null if it is absent or corrupt. */
  Content readCachedContent() {
    try {
      return readContent();
    } catch (InvalidDataException error) {
      Client.LOGGER.warning("ignoring a cache file: " + error.getMessage());
      return null;
    }
  }

  void writeContent(String key, byte[] body) {
    try (var writer = new Writer(path, key)) {
      writer.startBody(body);
      writer.commitFile();
    }
  }

  /** Fills the file with zeros, which only occupy disk space and are never read. */
  void allocateBytes(int byteCount) {
    runUnchecked(() -> Files.write(path, new byte[byteCount]));
  }

  void deleteFile() {
    runUnchecked(() -> Files.deleteIfExists(path));
  }

  static void syncDirectory(Path directory) throws IOException {
    try (var channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }

  private static ByteBuffer mapFile(Path file) {
    try (var channel = FileChannel.open(file)) {
      return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size());
    } catch (IOException error) {
      throw new LocalException(error);
    }
  }

  private static int computeChecksum(ByteBuffer bytes) {
    var checksum = new CRC32();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  private static <T> T runUnchecked(Operation<T> operation) {
    try {
      return operation.runOperation();
    } catch (IOException error) {
      throw new LocalException(error);
    }
  }

  /** Writes to a temporary file, whose name is fixed so that crashes do not accumulate copies. */
  static final class Writer implements BodyWriter, AutoCloseable {
    private final Path path;
    private final String key;
    private final Path temporaryPath;
    private final RandomAccessFile output;
    private long bodyOffset;
    private long bodyLength;

    Writer(Path path, String key) {
      this.path = path;
      this.key = key;
      temporaryPath = path.resolveSibling(path.getFileName() + ".tmp");
      output = runUnchecked(() -> new RandomAccessFile(temporaryPath.toFile(), "rw"));
    }

    long getBodyLength() {
      return bodyLength;
    }

    @Override
    public void startBody() {
      discardContent();
      try {
        output.writeInt(FORMAT_VERSION);
        output.writeUTF(key);
        bodyOffset = output.getFilePointer();
        bodyLength = 0;
      } catch (IOException error) {
        throw new LocalException(error);
      }
    }

    /** Frees the disk space, which a mapping would retain after close, and invalidates mappings. */
    void discardContent() {
      try {
        output.setLength(0);
      } catch (IOException error) {
        throw new LocalException(error);
      }
    }

    /** A full disk fails here, not in the mapping. */
    @Override
    public ByteBuffer appendZeros(long length) {
      byte[] zeros = new byte[Bytes.CHUNK_LENGTH];
      for (long offset = 0; offset < length; offset += zeros.length) {
        appendBytes(zeros, (int) Math.min(zeros.length, length - offset));
      }
      return runUnchecked(
          () ->
              output
                  .getChannel()
                  .map(FileChannel.MapMode.READ_WRITE, output.length() - length, length));
    }

    @Override
    public void appendBytes(byte[] chunk, int length) {
      try {
        output.write(chunk, 0, length);
        bodyLength += length;
      } catch (IOException error) {
        throw new LocalException(error);
      }
    }

    /** The result is valid until the next call of startBody. */
    ByteBuffer mapBody() throws InvalidDataException {
      return Bytes.sliceBuffer(mapFile(temporaryPath), bodyOffset, bodyOffset + bodyLength);
    }

    void commitFile() {
      try {
        output.writeInt(computeChecksum(mapFile(temporaryPath)));
        output.getFD().sync();
        Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
        syncDirectory(path.getParent());
      } catch (IOException error) {
        throw new LocalException(error);
      }
    }

    @Override
    public void close() {
      try {
        output.close();
        Files.deleteIfExists(temporaryPath);
      } catch (IOException error) {
        throw new LocalException(error);
      }
    }
  }
}
