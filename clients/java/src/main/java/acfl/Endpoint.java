package acfl;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.URI;
import java.util.regex.Pattern;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;

/** The validated base URL of a node or a load balancer. */
final class Endpoint {
  // Host names are not resolved, because the result of a DNS query is not authenticated.
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("localhost|127(\\.[0-9]{1,3}){3}|\\[::1\\]", Pattern.CASE_INSENSITIVE);

  private final String baseUrl;
  private final boolean isLoopback;
  private final boolean isStaticHost;
  private final SSLSocketFactory sslSocketFactory;
  // Null unless the last request has succeeded, or one is in progress.
  private ConnectionPool pool;
  // Cleared once a reply has lacked "Connection: close". The JDK pools such a connection although
  // the gateway closes it, and does not check it before a PUT.
  private boolean confirmsClose = true;

  Endpoint(String address, String taskPath, Options options) {
    baseUrl = address.trim().replaceAll("/+$", "") + taskPath;
    URI uri = URI.create(baseUrl);
    boolean isEncrypted = "https".equalsIgnoreCase(uri.getScheme());
    Arguments.checkArgument(
        uri.getHost() != null && (isEncrypted || "http".equalsIgnoreCase(uri.getScheme())),
        "endpoint %s must have the form https://HOST:PORT", address);
    isLoopback = LOOPBACK_HOST.matcher(uri.getHost()).matches();
    Arguments.checkArgument(
        isEncrypted || isLoopback || options.tokenSource == null,
        "endpoint %s would receive the token unencrypted; use https", address);
    isStaticHost = options.isStaticHost;
    sslSocketFactory = options.sslSocketFactory;
  }

  /** Returns an unconnected request. The JVM's proxy precedes that of the environment. */
  HttpURLConnection createConnection(String path) throws IOException {
    URI uri = URI.create(baseUrl + path);
    var connection =
        !isLoopback && hasSystemProxy(uri)
            ? uri.toURL().openConnection()
            : uri.toURL().openConnection(new ProxyVariables(System.getenv()).selectProxy(uri));
    if (connection instanceof HttpsURLConnection secure) {
      if (pool == null || pool.isExpired()) {
        closeConnections();
        pool = new ConnectionPool(sslSocketFactory != null ? sslSocketFactory : secure.getSSLSocketFactory());
      }
      secure.setSSLSocketFactory(pool);
    } else if (confirmsClose) {
      // No factory separates these connections in the platform's pool, and a new one needs no handshake.
      connection.setRequestProperty("Connection", "close");
    }
    ((HttpURLConnection) connection).setInstanceFollowRedirects(isStaticHost);
    return (HttpURLConnection) connection;
  }

  void recordReplyHeaders(Exchange reply) {
    confirmsClose &= reply.getHeader("Connection").equalsIgnoreCase("close");
  }

  /** Keeps the connection of a successful request for the next one. */
  void recordSuccess() {
    if (pool != null) {
      pool.recordReply();
    }
  }

  void closeConnections() {
    if (pool != null) {
      pool.closeSockets();
      pool = null;
    }
  }

  private static boolean hasSystemProxy(URI uri) {
    ProxySelector selector = ProxySelector.getDefault();
    return selector != null
        && selector.select(uri).stream().anyMatch(proxy -> proxy.type() != Proxy.Type.DIRECT);
  }

  /** Returns the location of a redirect relative to the base URL. A node does not know a gateway's path prefix. */
  String removeBasePath(String location) {
    String basePath = URI.create(baseUrl).getRawPath();
    return location.startsWith(basePath + "/v1/") ? location.substring(basePath.length()) : location.replaceFirst("^/tasks/[^/]+", "");
  }

  @Override
  public String toString() {
    return baseUrl;
  }
}
