package acfl;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSocketFactory;

/**
 * TLS connections that requests may reuse, until they are closed together.
 *
 * <p>HttpURLConnection cannot evict a connection from its process-wide pool, and behind a TCP load
 * balancer only a new one reaches another node. But it reuses a connection only for a request with
 * the same socket factory. So a new instance of this factory is an empty pool.
 */
final class ConnectionPool extends SSLSocketFactory {
  // The JDK's own limit. Android's is 5 minutes, in which a mobile network can drop a connection silently.
  private static final long MAX_IDLE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final SSLSocketFactory factory;
  // Worker threads add to sockets. The monitor guards it and isClosed.
  private final List<Socket> sockets = new ArrayList<>();
  private boolean isClosed;
  private long lastReplyTime = System.nanoTime();

  ConnectionPool(SSLSocketFactory factory) {
    this.factory = factory;
  }

  void recordReply() {
    lastReplyTime = System.nanoTime();
  }

  boolean isExpired() {
    return System.nanoTime() - lastReplyTime > MAX_IDLE_NANOS;
  }

  synchronized void closeSockets() {
    isClosed = true;
    sockets.forEach(Exchange::closeInBackground);
    sockets.clear();
  }

  private synchronized Socket addSocket(Socket socket) {
    sockets.add(socket);
    if (isClosed) {
      closeSockets();
    }
    return socket;
  }

  @Override
  public Socket createSocket(Socket socket, String host, int port, boolean autoClose) throws IOException {
    return addSocket(factory.createSocket(socket, host, port, autoClose));
  }

  @Override
  public Socket createSocket() throws IOException {
    return addSocket(factory.createSocket());
  }

  @Override
  public Socket createSocket(String host, int port) throws IOException {
    return addSocket(factory.createSocket(host, port));
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort) throws IOException {
    return addSocket(factory.createSocket(host, port, localHost, localPort));
  }

  @Override
  public Socket createSocket(InetAddress host, int port) throws IOException {
    return addSocket(factory.createSocket(host, port));
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) throws IOException {
    return addSocket(factory.createSocket(host, port, localHost, localPort));
  }

  @Override
  public String[] getDefaultCipherSuites() {
    return factory.getDefaultCipherSuites();
  }

  @Override
  public String[] getSupportedCipherSuites() {
    return factory.getSupportedCipherSuites();
  }
}
