package acfl;

import java.io.UnsupportedEncodingException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * An idempotent request, whose content is body from bodyOffset. body is null for a GET. headers is
 * read again for every attempt.
 */
record Request(
    String method, String path, Map<String, String> headers, byte[] body, int bodyOffset) {
  private static final Pattern API_PATH =
      Pattern.compile("/v1/([-A-Za-z0-9._~/?=&+]|%[0-9A-Fa-f]{2}){1,500}");

  Request(String method, String path, Map<String, String> headers, byte[] body) {
    this(method, path, headers, body, 0);
  }

  static Request createJsonPost(String path, String json) {
    Map<String, String> headers = Collections.singletonMap("Content-Type", "application/json");
    return new Request("POST", path, headers, json.getBytes(StandardCharsets.UTF_8));
  }

  Request replacePath(String newPath) {
    return new Request(method, newPath, headers, body, bodyOffset);
  }

  int getContentLength() {
    return body == null ? 0 : body.length - bodyOffset;
  }

  /** Percent-encodes a path segment or a query value. */
  static String escapeComponent(String text) {
    try {
      return URLEncoder.encode(text, "UTF-8").replace("+", "%20");
    } catch (UnsupportedEncodingException error) {
      throw new AssertionError("every platform has UTF-8", error);
    }
  }

  /** Reports whether a location from a reply stays on the endpoint when it is appended to it. */
  static boolean isApiPath(String location) {
    return API_PATH.matcher(location).matches();
  }
}
