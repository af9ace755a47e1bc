package acfl;

import static org.junit.Assert.assertArrayEquals;
import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertFalse;
import static org.junit.Assert.assertNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.Rule;
import org.junit.Test;
import org.junit.rules.TemporaryFolder;

public final class StoredFileTest {
  @Rule public final TemporaryFolder directory = new TemporaryFolder();

  private StoredFile writeFile(byte[] body) throws IOException {
    var file = new StoredFile(directory.newFile().toPath());
    file.writeContent("key", body);
    return file;
  }

  @Test
  public void contentOfAnyLengthIsRead() throws IOException {
    // The header and the checksum have 13 bytes, so these lengths surround a chunk's end.
    for (int length = Bytes.CHUNK_LENGTH - 15; length < Bytes.CHUNK_LENGTH - 6; length++) {
      byte[] body = new byte[length];
      new Random(length).nextBytes(body);
      StoredFile.Content content = writeFile(body).readContent();
      assertEquals("key", content.key());
      assertArrayEquals(body, Bytes.copyBuffer(content.body()));
    }
  }

  @Test(timeout = 120_000)
  public void replacedFileIsUnmappedIfTheDiskIsNearlyFull() throws Exception {
    try (var state = new StateDirectory(directory.newFolder().toPath())) {
      StoredFile file = state.getFile("model");
      for (int index = 0; index < 2; index++) {
        file.writeContent("key", new byte[100_000]);
      }
      state.releaseUnusedMappings(100_000);
      // Another thread unmaps what the collection has found.
      while (Files.readString(Path.of("/proc/self/maps")).contains(file.path() + " (deleted)")) {
        Thread.sleep(500);
      }
    }
  }

  @Test
  public void corruptFileIsNotMapped() throws IOException {
    byte[] content = Files.readAllBytes(writeFile(new byte[100_000]).path());
    content[content.length / 2] ^= 1;
    for (int length : new int[] {0, 3, 4, 10, content.length}) {
      Path path = Files.write(directory.newFile().toPath(), Arrays.copyOf(content, length));
      assertNull(new StoredFile(path).readCachedContent());
      String mappings = Files.readString(Path.of("/proc/self/maps"));
      assertFalse(path + " is mapped", mappings.contains(path.toRealPath().toString()));
    }
  }
}
