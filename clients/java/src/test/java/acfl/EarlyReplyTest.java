package acfl;

import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;
import static org.junit.Assert.assertTrue;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.Test;

/** A proxy replies before it has read an upload's body. */
public final class EarlyReplyTest {
  private interface Proxy {
    void writeReply(Socket connection, boolean expectsContinue) throws IOException;
  }

  // For each request, whether it had the header "Expect: 100-continue".
  private final List<Boolean> expectations = new CopyOnWriteArrayList<>();

  private static void writeHead(Socket connection, String head) throws IOException {
    String reply = "HTTP/1.1 " + head + "\r\n\r\n";
    connection.getOutputStream().write(reply.getBytes(StandardCharsets.UTF_8));
  }

  /** Closing a connection with unread bytes resets it. */
  private void serveRequests(ServerSocket server, Proxy proxy) {
    while (!server.isClosed()) {
      try (Socket connection = server.accept()) {
        var lines =
            new BufferedReader(
                new InputStreamReader(connection.getInputStream(), StandardCharsets.ISO_8859_1));
        boolean expectsContinue = false;
        for (String line = lines.readLine(); !line.isEmpty(); line = lines.readLine()) {
          expectsContinue |= line.equals("Expect: 100-continue");
        }
        expectations.add(expectsContinue);
        proxy.writeReply(connection, expectsContinue);
      } catch (IOException closed) {
        continue;
      }
    }
  }

  private IOException sendFailingUpload(Duration retryTimeout, Proxy proxy) throws IOException {
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      new Thread(() -> serveRequests(server, proxy)).start();
      var options = new Options("http://localhost:" + server.getLocalPort());
      var sender = new Sender(options.setRetryTimeout(retryTimeout));
      var request = new Request("PUT", "/", Map.of(), new byte[32 << 20]);
      IOException error =
          assertThrows(IOException.class, () -> sender.sendRequest(request, Exchange::readBody));
      assertTrue(expectations.toString(), expectations.contains(true));
      return error;
    }
  }

  @Test(timeout = 60_000)
  public void refusalAfterContinueIsFinal() throws IOException {
    IOException error =
        sendFailingUpload(
            Duration.ofSeconds(30),
            (connection, expectsContinue) -> {
              if (expectsContinue) {
                writeHead(connection, "100 Continue");
                assertEquals(0, connection.getInputStream().read());
              }
              writeHead(connection, "413 Content Too Large\r\nContent-Length: 0");
            });
    assertEquals(RefusedException.class, error.getClass());
    assertEquals(List.of(false, true, true), expectations);
  }

  @Test(timeout = 60_000)
  public void retryAfterInReplyToExpectIsObeyed() throws IOException {
    sendFailingUpload(
        Duration.ofMinutes(1),
        (connection, expectsContinue) -> {
          String head = expectations.size() <= 2 ? "503 Busy\r\nRetry-After: 3600" : "413 Refused";
          writeHead(connection, head + "\r\nContent-Length: 0");
        });
    // Retry-After exceeds retryTimeout, so the first reply that is read should end the call.
    assertEquals(List.of(false, true), expectations);
  }
}
