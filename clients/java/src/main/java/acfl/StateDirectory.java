package acfl;

import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/** A client's directory, which one Client of one process holds at a time. */
final class StateDirectory implements Closeable {
  // Closing any descriptor of a file releases the process's POSIX lock on it, so a second Client
  // in this process must be refused before it opens the lock file.
  private static final Set<Path> OPEN_DIRECTORIES = Collections.synchronizedSet(new HashSet<>());

  // A call writes a copy of the stored files, or of one model for each of its candidates.
  private static final int MIN_FREE_STATE_COUNT = 4;

  private final Path path;
  private FileChannel lockChannel;
  private boolean isClosed;

  StateDirectory(Path directory) throws IOException {
    createDurably(directory.toAbsolutePath());
    path = directory.toRealPath();
    if (!OPEN_DIRECTORIES.add(path)) {
      throw new IOException("stateDirectory " + path + " is in use by another Client");
    }
    try {
      lockChannel =
          FileChannel.open(
              getFile("lock").path(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      if (lockChannel.tryLock() == null) {
        throw new IOException("stateDirectory " + path + " is in use by another process");
      }
    } catch (IOException error) {
      close();
      throw error;
    }
  }

  Path getPath() {
    return path;
  }

  StoredFile getFile(String name) {
    if (isClosed) {
      throw new IllegalStateException("the Client is closed");
    }
    // The extension keeps an application's own files in this directory from being replaced.
    return new StoredFile(path.resolve(name + ".acfl"));
  }

  /**
   * Makes the renames and deletions durable. A save can have failed, or its process ended, before
   * its own sync, and a power failure must not undo what a device has read and deployed.
   */
  void syncVisibleEntries() {
    trySyncDirectory(path);
  }

  /** Frees the disk space of replaced files, if the next files might not fit without it. */
  void releaseUnusedMappings() {
    releaseUnusedMappings(path.toFile().getUsableSpace());
  }

  void releaseUnusedMappings(long usableBytes) {
    long storedBytes = 0;
    for (File file : Optional.ofNullable(path.toFile().listFiles()).orElse(new File[0])) {
      storedBytes += file.length();
    }
    // A mapping retains its deleted file until a garbage collection, which a large heap rarely has.
    if (usableBytes < MIN_FREE_STATE_COUNT * storedBytes) {
      System.gc();
    }
  }

  @Override
  public void close() throws IOException {
    if (isClosed) {
      return;
    }
    isClosed = true;
    try {
      if (lockChannel != null) {
        lockChannel.close();
      }
    } finally {
      OPEN_DIRECTORIES.remove(path);
    }
  }

  private static void createDurably(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      createDurably(directory.getParent());
      Files.createDirectories(
          directory,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      StoredFile.syncDirectory(directory.getParent());
    } else if (directory.getParent() != null) {
      // An earlier call can have ended before its sync.
      trySyncDirectory(directory.getParent());
    }
  }

  /** A failing disk must still be readable, and an application may not open every directory. */
  private static void trySyncDirectory(Path directory) {
    try {
      StoredFile.syncDirectory(directory);
    } catch (IOException error) {
      Client.LOGGER.fine("cannot sync a directory: " + error);
    }
  }
}
