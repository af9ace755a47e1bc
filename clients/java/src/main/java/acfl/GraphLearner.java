package acfl;

import java.nio.ByteBuffer;
import java.nio.FloatBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Trains the task's graph by SGD, so that the application needs no training code. A batch maps the
 * keys of the exported batch, such as "0", to tensors with one row for each example. Each pass
 * iterates over the batches again, and ends after the current one if the thread is interrupted.
 */
public final class GraphLearner implements Learner {
  // The values of the graph's input "mode".
  private static final long LOSS_MODE = 0;
  private static final long GRADIENT_MODE = 1;
  private static final long METRICS_MODE = 2;

  private final GraphRunner runner;
  private final Iterable<Map<String, Tensor>> trainingBatches;
  private final Iterable<Map<String, Tensor>> heldOutBatches;
  private double learningRate = 0.1;
  private int epochCount = 1;
  // Null before the first round.
  private Task task;
  private List<TensorSchema> schemas = Collections.emptyList();
  // Direct buffers, which a native runtime reads without a copy. They are reused for each model.
  private final Map<String, FloatBuffer> parameters = new LinkedHashMap<>();
  private final Map<String, Tensor> parameterInputs = new HashMap<>();
  private Map<String, Tensor> frozen = Collections.emptyMap();
  private final Map<String, Tensor> frozenInputs = new HashMap<>();

  /** Either of the batches may be empty. */
  public GraphLearner(
      GraphRunner runner,
      Iterable<Map<String, Tensor>> trainingBatches,
      Iterable<Map<String, Tensor>> heldOutBatches) {
    this.runner = runner;
    this.trainingBatches = trainingBatches;
    this.heldOutBatches = heldOutBatches;
  }

  /** The default is 0.1. The key learning_rate of client_config overrides it. */
  public GraphLearner setLearningRate(double learningRate) {
    this.learningRate = parseLearningRate(learningRate);
    return this;
  }

  /** The default is 1. The key epoch_count of client_config overrides it. */
  public GraphLearner setEpochCount(int epochCount) {
    this.epochCount = parseEpochCount(epochCount);
    return this;
  }

  /** Refuses a task with another graph than the first one's, which the runner holds. */
  @Override
  public void setTask(Task task) {
    if (this.task != null && !this.task.graphSha256().equals(task.graphSha256())) {
      throw new IllegalStateException(
          "the task's graph has changed; create a new runner from getGraph, and a new learner");
    }
    this.task = task;
    setSchemas(task.tensors());
  }

  @Override
  public void loadParameters(Map<String, float[]> values, Map<String, Tensor> frozenTensors) {
    for (TensorSchema schema : schemas) {
      if (schema.isTrainable()) {
        float[] source = values.get(schema.name());
        Arguments.checkArgument(
            source != null && source.length == schema.countElements(),
            "tensor %s is missing, or does not have shape %s", schema.name(), schema.shape());
        parameters.computeIfAbsent(schema.name(), name -> allocateInput(schema)).duplicate().put(source);
      }
    }
    if (frozenTensors != frozen) {
      frozenInputs.clear();
      for (TensorSchema schema : schemas) {
        Tensor tensor = frozenTensors.get(schema.name());
        if (tensor != null) {
          Tensor input = tensor.convertToF32();
          // A download follows the header of its cache file, so it lacks the alignment that a runtime needs.
          frozenInputs.put("tensor." + schema.name(), input == tensor && !schema.isExternal() ? tensor.copyTensor() : input);
        }
      }
      frozen = frozenTensors;
    }
  }

  @Override
  public Map<String, float[]> exportParameters() {
    Map<String, float[]> copies = new LinkedHashMap<>();
    parameters.forEach((name, values) -> copies.put(name, Values.wrapBuffer(values).copyElements()));
    return copies;
  }

  @Override
  public Map<String, Tensor> exportFrozenTensors() {
    return frozen;
  }

  @Override
  public Map<String, float[]> computeGradient() {
    Map<String, float[]> gradient = new LinkedHashMap<>();
    Map<String, FloatBuffer> sums = new LinkedHashMap<>();
    for (Map.Entry<String, FloatBuffer> parameter : parameters.entrySet()) {
      gradient.put(parameter.getKey(), new float[parameter.getValue().limit()]);
      sums.put(parameter.getKey(), FloatBuffer.wrap(gradient.get(parameter.getKey())));
    }
    long exampleCount =
        runPass(GRADIENT_MODE, trainingBatches, (outputs, count) -> addGradient(outputs, 1, sums));
    for (float[] values : gradient.values()) {
      for (int index = 0; index < values.length; index++) {
        values[index] /= exampleCount;
      }
    }
    return exampleCount > 0 ? gradient : Collections.emptyMap();
  }

  @Override
  public int trainModel(Object clientConfig) {
    double rate = parseLearningRate(getSetting(clientConfig, "learning_rate", learningRate));
    long exampleCount = 0;
    for (int epoch = parseEpochCount(getSetting(clientConfig, "epoch_count", epochCount)); epoch > 0; epoch--) {
      exampleCount =
          runPass(
              GRADIENT_MODE,
              trainingBatches,
              (outputs, count) -> addGradient(outputs, (float) (-rate / count), parameters));
    }
    return (int) Math.min(exampleCount, Integer.MAX_VALUE);
  }

  @Override
  public double evaluateModel() {
    return computeMeanLoss(Collections.singletonList(heldOutBatches));
  }

  @Override
  public double computeLoss() {
    return computeMeanLoss(Arrays.asList(heldOutBatches, trainingBatches));
  }

  /** Loads model and returns its loss on all batches, for {@link ModelSelector#selectModel}. */
  public double computeLoss(PublishedModel model) {
    setSchemas(model.tensors());
    loadParameters(model.parameters(), model.frozen());
    return computeLoss();
  }

  @Override
  public Map<String, Metric> computeMetrics() {
    Map<String, Metric> metrics = new LinkedHashMap<>();
    runPass(
        METRICS_MODE,
        heldOutBatches,
        (outputs, count) -> {
          for (String name : task.metrics()) {
            if (outputs.containsKey("metric." + name)) {
              FloatBuffer pair = getOutput(outputs, "metric." + name, "F32", 2 * Float.BYTES).asFloatBuffer();
              Metric total = metrics.getOrDefault(name, new Metric(0, 0));
              metrics.put(name, new Metric(total.sum() + pair.get(0), total.count() + Math.round(pair.get(1))));
            }
          }
        });
    return metrics;
  }

  private void setSchemas(List<TensorSchema> tensors) {
    if (!tensors.equals(schemas)) {
      schemas = tensors;
      parameters.clear();
      parameterInputs.clear();
    }
  }

  private FloatBuffer allocateInput(TensorSchema schema) {
    ByteBuffer data = Bytes.allocateDirectBuffer(Float.BYTES * schema.countElements());
    parameterInputs.put("tensor." + schema.name(), new Tensor("F32", schema.shape(), data));
    return data.asFloatBuffer();
  }

  private double computeMeanLoss(List<Iterable<Map<String, Tensor>>> sources) {
    double[] lossSum = {0};
    long exampleCount = 0;
    for (Iterable<Map<String, Tensor>> batches : sources) {
      exampleCount +=
          runPass(
              LOSS_MODE,
              batches,
              (outputs, count) -> lossSum[0] += getOutput(outputs, "loss_sum", "F32", Float.BYTES).getFloat());
    }
    return exampleCount > 0 ? lossSum[0] / exampleCount : Double.NaN;
  }

  /** Gives consumer the outputs and the example count of each batch that has any, and returns the total. */
  private long runPass(
      long mode, Iterable<Map<String, Tensor>> batches, BiConsumer<Map<String, Tensor>, Long> consumer) {
    Tensor modeInput = Tensor.copyLongs(new long[] {mode}, 1);
    long totalCount = 0;
    for (Map<String, Tensor> batch : batches) {
      if (Thread.currentThread().isInterrupted()) {
        throw new LocalException(Exchange.convertInterrupt());
      }
      if (batch.values().stream().allMatch(tensor -> tensor.getShape().indexOf(0L) == 0)) {
        continue;
      }
      Map<String, Tensor> inputs = new HashMap<>(parameterInputs);
      inputs.putAll(frozenInputs);
      inputs.put("mode", modeInput);
      batch.forEach((key, tensor) -> inputs.put("batch." + key, tensor.convertToF32()));
      Map<String, Tensor> outputs = runner.runGraph(inputs);
      long exampleCount = getOutput(outputs, "example_count", "I64", Long.BYTES).getLong();
      if (exampleCount > 0) {
        consumer.accept(outputs, exampleCount);
        totalCount += exampleCount;
      }
    }
    return totalCount;
  }

  /** Adds factor times each gradient of outputs to the destination of the same name. */
  private static void addGradient(
      Map<String, Tensor> outputs, float factor, Map<String, FloatBuffer> destinations) {
    float[] addends = new float[Bytes.CHUNK_LENGTH];
    float[] sums = new float[addends.length];
    destinations.forEach(
        (name, destination) -> {
          Arguments.checkArgument(
              outputs.containsKey("gradient." + name), "the graph has no gradient for tensor %s", name);
          FloatBuffer gradient =
              getOutput(outputs, "gradient." + name, "F32", Float.BYTES * destination.limit()).asFloatBuffer();
          FloatBuffer reader = destination.duplicate();
          for (FloatBuffer writer = destination.duplicate(); writer.hasRemaining(); ) {
            int length = Math.min(addends.length, writer.remaining());
            gradient.get(addends, 0, length);
            reader.get(sums, 0, length);
            for (int index = 0; index < length; index++) {
              sums[index] += factor * addends[index];
            }
            writer.put(sums, 0, length);
          }
        });
  }

  private static ByteBuffer getOutput(Map<String, Tensor> outputs, String name, String dtype, int byteCount) {
    Tensor output = outputs.get(name);
    Arguments.checkArgument(output != null, "the runner has returned no output %s", name);
    Arguments.checkArgument(
        output.getDtype().equals(dtype) && output.getData().remaining() == byteCount,
        "output %s is %s %s, expected %d bytes of %s", name, output.getDtype(), output.getShape(), byteCount, dtype);
    return output.getData();
  }

  private static Object getSetting(Object clientConfig, String key, Object defaultValue) {
    return clientConfig instanceof Map<?, ?> settings && settings.containsKey(key) ? settings.get(key) : defaultValue;
  }

  private static double parseLearningRate(Object value) {
    double rate = value instanceof Number number ? number.doubleValue() : Double.NaN;
    Arguments.checkArgument(
        Double.isFinite(rate) && rate >= 0, "learning_rate is %s, expected a finite number from 0", value);
    return rate;
  }

  private static int parseEpochCount(Object value) {
    double count = value instanceof Number number ? number.doubleValue() : Double.NaN;
    Arguments.checkArgument(count >= 1 && count == (int) count, "epoch_count is %s, expected an integer from 1", value);
    return (int) count;
  }
}
