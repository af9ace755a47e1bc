package acfl;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** The immutable result of a check-in: a group's model, and the permission to upload an update. */
public final class Assignment {
  /** The reply's headers. An absent string is empty. headEntry defaults to entry. */
  record Headers(
      long group,
      long version,
      String ticket,
      long lastSequence,
      long settingsVersion,
      long nextUploadSeconds,
      String entry,
      String headEntry,
      String receivedToken,
      boolean isIncumbentWithdrawn) {
    static Headers parseReply(Exchange reply) throws InvalidDataException {
      String entry = getOpaqueHeader(reply, "Acfl-Entry", 64);
      String headEntry = getOpaqueHeader(reply, "Acfl-Head-Entry", 64);
      return new Headers(
          reply.parseIntegerHeader("Acfl-Group"),
          reply.parseIntegerHeader("Acfl-Version"),
          reply.getHeader("Acfl-Ticket"),
          reply.parseIntegerHeader("Acfl-Last-Sequence"),
          reply.parseIntegerHeader("Acfl-Settings-Version"),
          reply.getHeader("Acfl-Next-Upload").isEmpty()
              ? 0
              : reply.parseIntegerHeader("Acfl-Next-Upload"),
          entry,
          headEntry.isEmpty() ? entry : headEntry,
          getOpaqueHeader(reply, "Acfl-Received", 1024),
          reply.getHeader("Acfl-Withdrawn").equals("1"));
    }

    /** Treats a value as absent if the cluster would refuse its echo. */
    private static String getOpaqueHeader(Exchange reply, String name, int maxLength) {
      String value = reply.getHeader(name);
      return value.length() <= maxLength && value.matches("[ -~]*") ? value : "";
    }
  }

  final Headers headers;
  final Map<String, float[]> parameters;
  final Map<String, float[]> trainingParameters;
  // Null if the check-in had none.
  final float[] signature;
  private final Task task;
  // The served model's held-out loss. CheckIn sets it before it returns, if it has measured it.
  double servedLoss = Double.NaN;
  // The head of the group. Null if that is the served model, or was not downloaded.
  Map<String, float[]> headParameters;
  // The argument of the check-in, or null.
  ToDoubleFunction<Map<String, float[]>> evaluator;

  Assignment(
      Headers headers,
      Map<String, float[]> parameters,
      Map<String, float[]> trainingParameters,
      float[] signature,
      Task task) {
    this.headers = headers;
    this.parameters = parameters;
    this.trainingParameters = trainingParameters;
    this.signature = signature;
    this.task = task;
  }

  static Map<String, float[]> copyTensors(Map<String, float[]> tensors) {
    Map<String, float[]> copy = new LinkedHashMap<>(tensors);
    copy.replaceAll((name, values) -> values.clone());
    return copy;
  }

  /** Returns the ID of the group that serves this client. */
  public long getGroup() {
    return headers.group;
  }

  /** Returns the model's version, which never falls from one check-in to the next. */
  public long getVersion() {
    return headers.version;
  }

  /** Returns zero, or the time until the next round if a private task would refuse an upload. */
  public Duration getNextUploadDelay() {
    return Duration.ofSeconds(headers.nextUploadSeconds);
  }

  /** Returns the task, with the clientConfig that was current at the check-in. */
  public Task getTask() {
    return task;
  }

  /** Returns a new copy of the served model's trainable tensors, which the cluster offers. */
  public Map<String, float[]> copyParameters() {
    return copyTensors(parameters);
  }

  /**
   * Returns a new copy of the model to train from, which may be trained in place. After a check-in
   * with an evaluator it can be an unchecked candidate, so never deploy it.
   */
  public Map<String, float[]> copyTrainingParameters() {
    return copyTensors(trainingParameters);
  }
}
