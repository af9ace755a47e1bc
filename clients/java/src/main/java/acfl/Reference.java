package acfl;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/** A task's immutable data: the initial model, the frozen tensors and the signature's sketch. */
public final class Reference {
  static final String BUCKET_PREFIX = "__bucket__.";
  static final String WEIGHT_PREFIX = "__weight__.";

  private final Task task;
  // Tensors are decoded on demand, because a mapped file does not count against the heap limit.
  private final TensorFile file;
  private final Map<String, Tensor> frozenTensors;

  Reference(Task task, ByteBuffer body, Map<String, Tensor> frozenTensors)
      throws InvalidDataException {
    this.task = task;
    this.frozenTensors = frozenTensors;
    file = TensorFile.parseBody(body);
    for (TensorSchema schema : task.listTrainableTensors()) {
      // This reads every tensor once, so that no later call can fail.
      float[] values = file.decodeFloats(schema.name(), schema.countElements());
      addToSketch(schema, values, new double[task.signatureSize()]);
    }
  }

  static Map<String, Tensor> parseFrozenTensors(Task task, ByteBuffer body)
      throws InvalidDataException {
    TensorFile frozenFile = TensorFile.parseBody(body);
    Map<String, Tensor> tensors = new LinkedHashMap<>();
    for (TensorSchema schema : task.tensors()) {
      if (!schema.isTrainable()) {
        Tensor tensor = frozenFile.getTensor(schema.name());
        if (!tensor.getShape().equals(schema.shape())) {
          throw new InvalidDataException(
              "tensor %s has shape %s, expected %s",
              schema.name(), tensor.getShape(), schema.shape());
        }
        tensors.put(schema.name(), tensor);
      }
    }
    return Collections.unmodifiableMap(tensors);
  }

  boolean hasSameContent(Reference other) {
    return task.id().equals(other.task.id())
        && file.data().equals(other.file.data())
        && frozenTensors.keySet().stream()
            .allMatch(name -> getFrozenData(name).equals(other.getFrozenData(name)));
  }

  private ByteBuffer getFrozenData(String name) {
    return frozenTensors.get(name).getData();
  }

  /** Returns the frozen tensors, which all models of the task share. */
  public Map<String, Tensor> getFrozenTensors() {
    return frozenTensors;
  }

  /** Returns a new copy of the initial model's trainable tensors. */
  public Map<String, float[]> copyParameters() {
    Map<String, float[]> parameters = new LinkedHashMap<>();
    for (TensorSchema schema : task.listTrainableTensors()) {
      parameters.put(schema.name(), decodeValues(schema));
    }
    return parameters;
  }

  /**
   * Returns the signature of a device's data.
   *
   * @param meanGradient the gradient, at the initial model, of the mean loss over the examples. A
   *     sum would group devices by their amount of data. Running statistics may be absent.
   */
  public float[] computeSignature(Map<String, float[]> meanGradient) {
    double[] sums = new double[task.signatureSize()];
    try {
      for (TensorSchema schema : task.listTrainableTensors()) {
        if (!schema.isStatistic() || meanGradient.containsKey(schema.name())) {
          addToSketch(schema, task.selectValues("gradient", meanGradient, schema), sums);
        }
      }
    } catch (InvalidDataException error) {
      throw new AssertionError("the constructor validated the sketch", error);
    }
    float[] signature = new float[sums.length];
    for (int index = 0; index < sums.length; index++) {
      signature[index] = (float) sums[index];
    }
    return signature;
  }

  float[] decodeValues(TensorSchema schema) {
    try {
      return file.decodeFloats(schema.name(), schema.countElements());
    } catch (InvalidDataException error) {
      throw new AssertionError("the constructor validated the model", error);
    }
  }

  private void addToSketch(TensorSchema schema, float[] values, double[] sums)
      throws InvalidDataException {
    float[] weights = file.decodeFloats(WEIGHT_PREFIX + schema.name(), values.length);
    ByteBuffer buckets = file.getData(BUCKET_PREFIX + schema.name(), "U16", 2L * values.length);
    for (int index = 0; index < values.length; index++) {
      int bucket = buckets.getChar();
      if (bucket >= sums.length) {
        throw new InvalidDataException(
            "tensor %s has bucket %d, but signature_size is %d",
            schema.name(), bucket, sums.length);
      }
      sums[bucket] += (double) weights[index] * values[index];
    }
  }
}
