package acfl;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.Assert.assertFalse;
import static org.junit.Assert.assertThrows;
import static org.junit.Assert.assertTrue;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.Rule;
import org.junit.Test;
import org.junit.rules.TemporaryFolder;

/** The outbox's use of disk space. */
public final class OutboxTest {
  @Rule public final TemporaryFolder temporaryDirectory = new TemporaryFolder();

  @Test
  public void failedWriteLeavesNoReserve() throws IOException {
    Path path = temporaryDirectory.getRoot().toPath();
    Files.createDirectory(path.resolve("outbox.acfl.tmp"));
    try (var directory = new StateDirectory(path)) {
      var outbox = new Outbox(directory, null, "client", "/v1/clients/client", "/v1");
      var checkIn = Assignment.Headers.createWithoutReply(null, 0);
      assertThrows(UncheckedIOException.class, () -> outbox.uploadBody(checkIn, 1, new byte[1]));
    }
    assertFalse(Files.exists(path.resolve("reserve.acfl")));
  }

  @Test
  public void failedWriteKeepsReserveOfPendingUpdate() throws IOException {
    Path path = temporaryDirectory.getRoot().toPath();
    byte[] problem = "{\"code\":\"sequence_conflict\",\"status\":409}".getBytes(UTF_8);
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          // A directory at the temporary path fails the write of the next sequence number.
          Files.createDirectories(path.resolve("outbox.acfl.tmp"));
          exchange.getResponseHeaders().set("Content-Type", "application/problem+json");
          exchange.sendResponseHeaders(409, problem.length);
          exchange.getResponseBody().write(problem);
          exchange.close();
        });
    server.start();
    try (var directory = new StateDirectory(path)) {
      var sender = new Sender(new Options("http://localhost:" + server.getAddress().getPort()));
      var outbox = new Outbox(directory, sender, "client", "/v1/clients/client", "/v1");
      var checkIn = Assignment.Headers.createWithoutReply(null, 0);
      assertThrows(UncheckedIOException.class, () -> outbox.uploadBody(checkIn, 1, new byte[1]));
      assertTrue(outbox.hasUpdate());
    } finally {
      server.stop(0);
    }
    assertTrue("reserve.acfl was deleted", Files.exists(path.resolve("reserve.acfl")));
  }

  @Test
  public void diskSpaceIsFreedBeforeOutboxIsEmptied() throws IOException {
    Path path = temporaryDirectory.getRoot().toPath();
    Path reserve = path.resolve("reserve.acfl");
    var reservedBytes = new AtomicLong();
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          reservedBytes.set(reserve.toFile().length());
          // A directory at the temporary path fails the write that empties the outbox.
          Files.createDirectories(path.resolve("outbox.acfl.tmp"));
          exchange.sendResponseHeaders(413, -1);
          exchange.close();
        });
    server.start();
    try (var directory = new StateDirectory(path)) {
      var sender = new Sender(new Options("http://localhost:" + server.getAddress().getPort()));
      var outbox = new Outbox(directory, sender, "client", "/v1/clients/client", "/v1");
      var checkIn = Assignment.Headers.createWithoutReply(null, 0);
      assertThrows(RefusedException.class, () -> outbox.uploadBody(checkIn, 1, new byte[1]));
      assertFalse(outbox.hasUpdate());
    } finally {
      server.stop(0);
    }
    assertTrue(reservedBytes.get() >= Files.size(path.resolve("outbox.acfl")));
    assertFalse(Files.exists(reserve));
  }
}
