package acfl;

import java.math.BigInteger;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** HTTPS_PROXY, HTTP_PROXY and NO_PROXY, as in docs/libraries.md. It resolves no name. */
record ProxyVariables(Map<String, String> environment) {
  private static final String OCTET = "(25[0-5]|2[0-4][0-9]|1[0-9]{2}|[1-9]?[0-9])";
  private static final Pattern IPV4_ADDRESS = Pattern.compile(OCTET + "(\\." + OCTET + "){3}");
  private static final Pattern RANGE = Pattern.compile("(.+)/([0-9]{1,3})");
  private static final Pattern HOST_AND_PORT = Pattern.compile("(\\[.+\\]|[^:]+):([0-9]*)");

  /** Returns the proxy of endpoint, or Proxy.NO_PROXY. */
  Proxy selectProxy(URI endpoint) {
    boolean isEncrypted = "https".equalsIgnoreCase(endpoint.getScheme());
    String name = isEncrypted ? "HTTPS_PROXY" : "HTTP_PROXY";
    String value = getVariable(name);
    String host = endpoint.getHost().toLowerCase(Locale.ROOT);
    InetAddress address = parseAddress(host);
    int port = endpoint.getPort() >= 0 ? endpoint.getPort() : isEncrypted ? 443 : 80;
    boolean isLoopback = address == null ? host.equals("localhost") : address.isLoopbackAddress();
    if (value.isEmpty() || isLoopback) {
      return Proxy.NO_PROXY;
    }
    for (String entry : getVariable("NO_PROXY").toLowerCase(Locale.ROOT).split(",")) {
      if (matchesEntry(entry.trim(), host, address, port)) {
        return Proxy.NO_PROXY;
      }
    }
    // The credentials are removed, so that no message can quote them.
    value = value.replaceFirst("(^|(?<=://))[^/]*@", "");
    URI proxy = URI.create(value.contains("://") ? value : "http://" + value);
    boolean isSocks = proxy.getScheme().matches("(?i)socks5h?");
    Arguments.checkArgument(
        proxy.getHost() != null && (isSocks || proxy.getScheme().equalsIgnoreCase("http")),
        "%s is %s, expected http://HOST:PORT or socks5://HOST:PORT", name, value);
    int proxyPort = proxy.getPort() >= 0 ? proxy.getPort() : isSocks ? 1080 : 80;
    return new Proxy(
        isSocks ? Proxy.Type.SOCKS : Proxy.Type.HTTP,
        InetSocketAddress.createUnresolved(proxy.getHost(), proxyPort));
  }

  private String getVariable(String name) {
    String value = environment.getOrDefault(name, "");
    return value.isEmpty() ? environment.getOrDefault(name.toLowerCase(Locale.ROOT), "") : value;
  }

  /** address is null if host is a name. */
  private static boolean matchesEntry(String entry, String host, InetAddress address, int port) {
    if (entry.equals("*")) {
      return true;
    }
    Matcher range = RANGE.matcher(entry);
    if (range.matches()) {
      return isInRange(address, parseAddress(range.group(1)), Integer.parseInt(range.group(2)));
    }
    String entryHost = entry;
    Matcher hostAndPort = HOST_AND_PORT.matcher(entry);
    if (hostAndPort.matches()) {
      entryHost = hostAndPort.group(1);
      if (!hostAndPort.group(2).isEmpty() && !hostAndPort.group(2).equals(String.valueOf(port))) {
        return false;
      }
    }
    if (address != null) {
      return address.equals(parseAddress(entryHost));
    }
    String suffix = entryHost.replaceFirst("^(\\*?\\.)?", ".");
    return !entryHost.isEmpty() && (host.equals(entryHost) || host.endsWith(suffix));
  }

  private static boolean isInRange(InetAddress address, InetAddress network, int prefixLength) {
    if (address == null || network == null || address.getClass() != network.getClass()) {
      return false;
    }
    int hostBitCount = Byte.SIZE * network.getAddress().length - prefixLength;
    BigInteger difference =
        new BigInteger(1, address.getAddress()).xor(new BigInteger(1, network.getAddress()));
    return difference.bitLength() <= hostBitCount;
  }

  /** Returns null unless text is an IP address. */
  private static InetAddress parseAddress(String text) {
    String literal = text.replaceAll("^\\[|\\]$", "");
    try {
      if (IPV4_ADDRESS.matcher(literal).matches()) {
        return InetAddress.getByName(literal);
      }
      // getByName makes no DNS query for a text in brackets.
      return literal.contains(":") ? InetAddress.getByName("[" + literal + "]") : null;
    } catch (UnknownHostException invalidAddress) {
      return null;
    }
  }
}
