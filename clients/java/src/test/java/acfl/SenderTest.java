package acfl;

import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;
import static org.junit.Assert.assertTrue;

import com.sun.net.httpserver.HttpServer;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.InterruptedIOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.Test;

/** What the conformance suite cannot observe through a driver. */
public final class SenderTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private static Options createOptions(int port) {
    return new Options("http://localhost:" + port);
  }

  private static void sendUpload(Options options, int bodyLength) throws IOException {
    var request = new Request("PUT", "/", Map.of(), new byte[bodyLength]);
    new Sender(options).sendRequest(request, Exchange::readBody);
  }

  @Test
  public void unknownOutcomeOfAnyAttemptIsReported() throws IOException {
    for (String firstCode : List.of("unavailable", "outcome_unknown")) {
      var requestCount = new AtomicInteger();
      var server = HttpServer.create(new InetSocketAddress(LOOPBACK, 0), 0);
      server.createContext(
          "/",
          exchange -> {
            boolean isFirst = requestCount.getAndIncrement() == 0;
            String code = isFirst ? firstCode : "overloaded";
            String problem = "{\"status\":503,\"detail\":\"\",\"code\":\"" + code + "\"}";
            exchange.getRequestBody().readAllBytes();
            exchange.getResponseHeaders().set("Retry-After", isFirst ? "" : "3600");
            exchange.getResponseHeaders().set("Connection", "close");
            exchange.sendResponseHeaders(503, problem.length());
            exchange.getResponseBody().write(problem.getBytes(StandardCharsets.UTF_8));
            exchange.close();
          });
      server.start();
      try {
        Options options = createOptions(server.getAddress().getPort());
        var error = assertThrows(UnavailableException.class, () -> sendUpload(options, 1));
        assertEquals(firstCode.equals("outcome_unknown"), error.isOutcomeUnknown());
        assertEquals(2, requestCount.get());
      } finally {
        server.stop(0);
      }
    }
  }

  @Test(timeout = 60_000)
  public void refusalIsReadAfterFailedWrite() throws Exception {
    try (var server = new ServerSocket(0, 1, LOOPBACK)) {
      Options options = createOptions(server.getLocalPort()).setRetryTimeout(Duration.ofSeconds(5));
      var upload =
          new FutureTask<>(
              () -> assertThrows(RefusedException.class, () -> sendUpload(options, 32 << 20)));
      new Thread(upload).start();
      // The JDK discards the body of a 410 that precedes the upload, so the attempts continue.
      for (String status : List.of("413", "410", "413", "413")) {
        try (Socket connection = server.accept()) {
          var lines =
              new BufferedReader(
                  new InputStreamReader(connection.getInputStream(), StandardCharsets.ISO_8859_1));
          while (!lines.readLine().isEmpty()) {
            continue;
          }
          String reply = "HTTP/1.1 " + status + " Refused\r\nContent-Length: 0\r\n\r\n";
          connection.getOutputStream().write(reply.getBytes(StandardCharsets.UTF_8));
        }
      }
      assertEquals("body_too_large", upload.get().getCode());
    }
  }

  /** Replies with 204. It closes the connection if a request asks for that, but no reply says so. */
  private static void serveWithoutConnectionHeader(ServerSocket server) throws IOException {
    while (true) {
      try (Socket connection = server.accept()) {
        var lines = new BufferedReader(new InputStreamReader(connection.getInputStream(), StandardCharsets.ISO_8859_1));
        boolean isLastRequest = false;
        for (String line; (line = lines.readLine()) != null; ) {
          isLastRequest |= line.equalsIgnoreCase("Connection: close");
          if (line.isEmpty()) {
            connection.getOutputStream().write("HTTP/1.1 204 No Content\r\n\r\n".getBytes(StandardCharsets.UTF_8));
            if (isLastRequest) {
              break;
            }
          }
        }
      }
    }
  }

  @Test(timeout = 60_000)
  public void uploadPassesGatewayThatClosesWithoutHeader() throws IOException {
    try (var server = new ServerSocket(0, 1, LOOPBACK)) {
      new Thread(new FutureTask<>(() -> {
        serveWithoutConnectionHeader(server);
        return null;
      })).start();
      var sender = new Sender(createOptions(server.getLocalPort()));
      sender.sendRequest(new Request("GET", "/", Map.of(), null), Exchange::getStatus);
      // Each attempt of an upload follows the query of its offset.
      for (int index = 0; index < 3; index++) {
        sender.sendRequest(new Request("POST", "/", Map.of(), new byte[0]), Exchange::getStatus);
        var upload = new Request("PUT", "/", Map.of(), new byte[0]);
        assertEquals(204, (int) sender.limitAttempts(1).sendRequest(upload, Exchange::getStatus));
      }
    }
  }

  @Test(timeout = 60_000)
  public void interruptEndsBlockedWrite() throws Exception {
    try (var server = new ServerSocket(0, 1, LOOPBACK)) {
      Options options = createOptions(server.getLocalPort());
      var upload =
          new FutureTask<>(
              () -> assertThrows(IOException.class, () -> sendUpload(options, 32 << 20)));
      var thread = new Thread(upload);
      thread.start();
      try (Socket connection = server.accept()) {
        assertEquals('P', connection.getInputStream().read());
        thread.interrupt();
        assertEquals(InterruptedIOException.class, upload.get().getClass());
      }
    }
  }

  @Test(timeout = 60_000)
  public void interruptDuringDownloadEndsCallAndIsPreserved() throws IOException {
    var requestCount = new AtomicInteger();
    var server = HttpServer.create(new InetSocketAddress(LOOPBACK, 0), 0);
    server.createContext(
        "/",
        exchange -> {
          requestCount.incrementAndGet();
          exchange.sendResponseHeaders(200, 2);
          // The second byte never follows.
          exchange.getResponseBody().write(0);
          exchange.getResponseBody().flush();
        });
    server.start();
    Sender.ReplyReader<Void> reader =
        reply -> {
          if (requestCount.get() == 1) {
            reply.copyBody(2, (chunk, length) -> Thread.currentThread().interrupt());
          }
          return null;
        };
    Options options = createOptions(server.getAddress().getPort());
    var sender = new Sender(options.setRequestTimeout(Duration.ofHours(1)));
    try {
      var request = new Request("GET", "/", Map.of(), null);
      assertThrows(InterruptedIOException.class, () -> sender.sendRequest(request, reader));
      assertTrue(Thread.interrupted());
      assertEquals(1, requestCount.get());
    } finally {
      server.stop(0);
    }
  }

  @Test(timeout = 60_000)
  public void interruptSurvivesStreamThatClearsIt() throws IOException {
    Thread caller = Thread.currentThread();
    var androidStream =
        new InputStream() {
          @Override
          public int read() throws IOException {
            caller.interrupt();
            if (Thread.interrupted()) {
              throw new InterruptedIOException();
            }
            return -1;
          }
        };
    var connection =
        new HttpURLConnection(null) {
          @Override
          public InputStream getInputStream() {
            return androidStream;
          }

          @Override
          public long getContentLengthLong() {
            return 1;
          }

          @Override
          public void connect() {}

          @Override
          public void disconnect() {}

          @Override
          public boolean usingProxy() {
            return false;
          }
        };
    try (var exchange = new Exchange(connection, Duration.ofHours(1))) {
      assertThrows(IOException.class, exchange::readBody);
    }
    assertTrue(Thread.interrupted());
  }

  @Test
  public void tokenRequiresTlsOrLoopbackAddress() {
    Options options = createOptions(1).setTokenSource(() -> "token");
    for (String host : List.of("127.0.0.1.invalid", "localhost.invalid", "localhost@a.invalid")) {
      assertThrows(
          IllegalArgumentException.class, () -> new Endpoint("http://" + host, "", options));
    }
    for (String url : List.of("http://[::1]:1", "http://LOCALHOST", "https://a.invalid/acfl")) {
      assertEquals(url, new Endpoint(" " + url + "/\r\n", "", options).toString());
    }
  }
}
