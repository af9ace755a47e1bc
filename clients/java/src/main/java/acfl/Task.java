package acfl;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * The selected task.
 *
 * @param maxAbsoluteValue the largest magnitude that the cluster accepts in a tensor
 * @param clientConfig the operator's JSON value: a Map, List, String, Long, Double, Boolean or null
 * @param metrics the names that {@link Learner#computeMetrics} may return
 * @param graphSha256 the digest of {@link Client#getGraph}, or empty if the task has no graph
 * @param needsLocalStatistics true if a group's model works only with running statistics from the
 *     device's data, so that a device without data deploys none
 */
public record Task(
    String id,
    List<TensorSchema> tensors,
    int signatureSize,
    double maxAbsoluteValue,
    Object clientConfig,
    long settingsVersion,
    List<String> metrics,
    String graphSha256,
    boolean needsLocalStatistics) {
  // Fits the four header entries of a packed tensor with the longest name.
  private static final int MAX_HEADER_BYTES_PER_TENSOR = 8192;

  /** Creates a task without metrics or a graph. */
  public Task(
      String id,
      List<TensorSchema> tensors,
      int signatureSize,
      double maxAbsoluteValue,
      Object clientConfig,
      long settingsVersion) {
    this(
        id, tensors, signatureSize, maxAbsoluteValue, clientConfig, settingsVersion,
        Collections.emptyList(), "");
  }

  /** Creates a task that needs no local statistics. */
  public Task(
      String id,
      List<TensorSchema> tensors,
      int signatureSize,
      double maxAbsoluteValue,
      Object clientConfig,
      long settingsVersion,
      List<String> metrics,
      String graphSha256) {
    this(
        id, tensors, signatureSize, maxAbsoluteValue, clientConfig, settingsVersion,
        metrics, graphSha256, false);
  }

  /** Parses the field "needs_local_statistics" of a task or a manifest. */
  static boolean parseNeedsLocalStatistics(JsonObject json) throws InvalidDataException {
    return json.hasField("needs_local_statistics") && json.getField("needs_local_statistics", Boolean.class);
  }

  static Task parseBody(ByteBuffer body) throws InvalidDataException {
    JsonObject json = Json.parseObject(body);
    return new Task(
        json.getField("task_id", String.class),
        TensorSchema.parseList(json),
        json.getField("signature_size", Long.class).intValue(),
        json.getObject("limits").getField("max_absolute_value", Number.class).doubleValue(),
        json.fields().get("client_config"),
        json.getField("settings_version", Long.class),
        json.hasField("metrics") ? json.getList("metrics", String.class) : Collections.emptyList(),
        json.hasField("graph") ? json.getObject("graph").getField("sha256", String.class) : "",
        parseNeedsLocalStatistics(json));
  }

  /** Returns the tensors that a parameter map holds. */
  public List<TensorSchema> listTrainableTensors() {
    List<TensorSchema> trainable = new ArrayList<>(tensors);
    trainable.removeIf(schema -> !schema.isTrainable());
    return trainable;
  }

  int countParameters() {
    return listTrainableTensors().stream().mapToInt(TensorSchema::countElements).sum();
  }

  /** Returns a bound on the size of a model in any encoding, before or after decompression. */
  long computeMaxModelBytes() {
    return (long) Float.BYTES * countParameters() + MAX_HEADER_BYTES_PER_TENSOR * tensors.size();
  }

  /** Returns the validated values of schema. mapName names the application's map in errors. */
  float[] selectValues(String mapName, Map<String, float[]> map, TensorSchema schema) {
    float[] values = map.get(schema.name());
    validateValues(mapName + " tensor " + schema.name(), values, schema.countElements());
    return values;
  }

  void validateValues(String description, float[] values, int expectedLength) {
    Arguments.checkArgument(values != null, "%s is missing", description);
    Arguments.checkArgument(
        values.length == expectedLength,
        "%s has %d elements, expected %d", description, values.length, expectedLength);
    float magnitude = TensorFileBuilder.findMaxMagnitude(values, 0, values.length);
    Arguments.checkArgument(Float.isFinite(magnitude), "%s contains %s", description, magnitude);
  }

  /** Applies the cluster's limit to values that are about to be sent. */
  void validateMagnitude(String description, float[] values, boolean isStatistic) {
    double limit = isStatistic ? maxAbsoluteValue * maxAbsoluteValue : maxAbsoluteValue;
    float magnitude = TensorFileBuilder.findMaxMagnitude(values, 0, values.length);
    Arguments.checkArgument(
        magnitude <= limit,
        "%s has magnitude %s, expected at most %s", description, magnitude, limit);
  }
}
