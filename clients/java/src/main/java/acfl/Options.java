package acfl;

import java.io.IOException;
import java.time.Clock;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import javax.net.ssl.SSLSocketFactory;

/** The settings of a {@link Client} or a {@link ModelSelector}, which reads them once, when it is created. */
public final class Options {
  /** Supplies a JWT whose subject is the client's ID. */
  public interface TokenSource {
    /** Is called for every attempt, so it should cache the token until it expires. */
    String getToken() throws IOException;
  }

  // Keeps arithmetic in nanoseconds from overflowing.
  private static final Duration MAX_TIMEOUT = Duration.ofDays(7);
  private static final int MAX_ATTRIBUTES_BYTES = 1024;
  private static final String TASK_NAME_PATTERN = "[a-z0-9][a-z0-9_-]{0,62}";

  final List<String> endpoints;
  String taskPath = "";
  TokenSource tokenSource;
  SSLSocketFactory sslSocketFactory;
  Encoding encoding;
  boolean usesModelUrls;
  Locale locale;
  String attributes = "";
  Map<String, Tensor> externalTensors = Collections.emptyMap();
  boolean isStaticHost;
  Clock clock = Clock.systemUTC();
  Duration requestTimeout = Duration.ofSeconds(15);
  Duration retryTimeout = Duration.ofMinutes(2);

  /** Takes the base URLs of the nodes, or of a load balancer. */
  public Options(String... endpoints) {
    Arguments.checkArgument(endpoints.length > 0, "endpoints is empty");
    this.endpoints = Arrays.asList(endpoints.clone());
  }

  /** Selects a task by name. The stored state of another task is discarded. */
  public Options setTask(String name) {
    Arguments.checkArgument(
        name.matches(TASK_NAME_PATTERN), "task name \"%s\" must match %s", name, TASK_NAME_PATTERN);
    taskPath = name.equals("default") ? "" : "/tasks/" + name;
    return this;
  }

  /** Sets the credentials. Every endpoint must then use https or a loopback address. */
  public Options setTokenSource(TokenSource tokenSource) {
    this.tokenSource = tokenSource;
    return this;
  }

  /** Sets the factory that verifies the nodes' certificates. The default is the platform's. */
  public Options setSslSocketFactory(SSLSocketFactory sslSocketFactory) {
    this.sslSocketFactory = sslSocketFactory;
    return this;
  }

  /** Sets the encoding. The default is PACKED for a large model, and otherwise I8. */
  public Options setEncoding(Encoding encoding) {
    this.encoding = encoding;
    return this;
  }

  /**
   * Downloads each model from its immutable URL instead of in the check-in's reply. It is off
   * because it adds a request. Set it if an HTTP cache is in front of the nodes. See
   * journal/packed-encoding.md.
   */
  public Options setUseModelUrls(boolean usesModelUrls) {
    this.usesModelUrls = usesModelUrls;
    return this;
  }

  /** Sets the hint that selects the model of a device without data. The default is none. */
  public Options setLocale(Locale locale) {
    this.locale = locale;
    return this;
  }

  /** Sets what the task's eligibility compares, such as an app version. The default is none. */
  public Options setAttributes(Map<String, String> attributes) {
    var text = new StringJoiner("&");
    attributes.forEach(
        (name, value) ->
            text.add(Request.escapeComponent(name) + "=" + Request.escapeComponent(value)));
    Arguments.checkArgument(
        text.length() <= MAX_ATTRIBUTES_BYTES,
        "the encoded attributes have %d bytes, expected at most %d",
        text.length(), MAX_ATTRIBUTES_BYTES);
    this.attributes = text.toString();
    return this;
  }

  /**
   * Sets the frozen tensors that the app ships, such as those of {@link Tensor#mapFile}. They must
   * not change. The task's digests are checked before any training, and other names are ignored.
   */
  public Options setExternalTensors(Map<String, Tensor> tensors) {
    externalTensors = new HashMap<>(tensors);
    return this;
  }

  /** Sets the clock of deferrals and refreshes. The default is the system's. */
  public Options setClock(Clock clock) {
    this.clock = clock;
    return this;
  }

  /** Sets the time without progress after which a request moves to the next node. */
  public Options setRequestTimeout(Duration timeout) {
    requestTimeout = validateTimeout("requestTimeout", timeout, Duration.ofMillis(1));
    return this;
  }

  /** Sets the time, from a request's first failure, after which no further attempt starts. */
  public Options setRetryTimeout(Duration timeout) {
    retryTimeout = validateTimeout("retryTimeout", timeout, Duration.ZERO);
    return this;
  }

  /** Returns the settings of connections, without the token and the task. */
  Options copyForStaticHost() {
    var copy = new Options(endpoints.toArray(new String[0])).setSslSocketFactory(sslSocketFactory);
    copy.isStaticHost = true;
    return copy.setRequestTimeout(requestTimeout).setRetryTimeout(retryTimeout);
  }

  Map<String, String> buildHeaders() {
    Map<String, String> headers = new HashMap<>();
    headers.put("Prefer", usesModelUrls ? "return=minimal" : "");
    headers.put("Acfl-Locale", locale == null ? "" : locale.toLanguageTag());
    headers.put("Acfl-Attributes", attributes);
    headers.values().removeIf(String::isEmpty);
    return headers;
  }

  private static Duration validateTimeout(String name, Duration timeout, Duration minimum) {
    Arguments.checkArgument(
        timeout.compareTo(minimum) >= 0 && timeout.compareTo(MAX_TIMEOUT) <= 0,
        "%s is %s, expected %s to %s", name, timeout, minimum, MAX_TIMEOUT);
    return timeout;
  }
}
