package acfl;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.FloatBuffer;
import java.util.HashMap;
import java.util.Map;

/** A task's immutable data: the initial model, the frozen tensors and the signature's sketch. */
public final class Reference {
  static final String BUCKET_PREFIX = "__bucket__.";
  static final String WEIGHT_PREFIX = "__weight__.";

  private record Sketch(Values weights, CharBuffer buckets) {}

  final Model model;
  private final Task task;
  // The file is mapped, and so does not count against the heap limit.
  private final TensorFile file;
  private final Map<String, Sketch> sketches = new HashMap<>();
  private final Map<String, Tensor> frozenTensors;

  Reference(Task task, ByteBuffer body, Map<String, Tensor> frozenTensors)
      throws InvalidDataException {
    this.task = task;
    this.frozenTensors = frozenTensors;
    file = TensorFile.parseBody(body);
    model = Model.parseFile(task, file);
    for (TensorSchema schema : task.listTrainableTensors()) {
      String name = schema.name();
      int length = schema.countElements();
      CharBuffer buckets = file.getData(BUCKET_PREFIX + name, "U16", 2L * length).asCharBuffer();
      sketches.put(name, new Sketch(file.getValues(WEIGHT_PREFIX + name, length), buckets));
    }
  }

  /** Reads every element of a download, so that no later call can fail. */
  void validateValues() throws InvalidDataException {
    model.validateValues();
    for (Map.Entry<String, Sketch> entry : sketches.entrySet()) {
      entry.getValue().weights.getFiniteElements(WEIGHT_PREFIX + entry.getKey());
      for (CharBuffer buckets = entry.getValue().buckets.duplicate(); buckets.hasRemaining(); ) {
        int bucket = buckets.get();
        if (bucket >= task.signatureSize()) {
          throw new InvalidDataException(
              "tensor %s has bucket %d, but signature_size is %d",
              entry.getKey(), bucket, task.signatureSize());
        }
      }
    }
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
    return model.copyParameters();
  }

  /**
   * Returns the signature of a device's data.
   *
   * @param meanGradient the gradient, at the initial model, of the mean loss over the examples. A
   *     sum would group devices by their amount of data. Running statistics may be absent.
   */
  public float[] computeSignature(Map<String, float[]> meanGradient) {
    double[] sums = new double[task.signatureSize()];
    for (TensorSchema schema : task.listTrainableTensors()) {
      if (!schema.isStatistic() || meanGradient.containsKey(schema.name())) {
        float[] gradient = task.selectValues("gradient", meanGradient, schema);
        addToSketch(sketches.get(schema.name()), gradient, sums);
      }
    }
    float[] signature = new float[sums.length];
    for (int index = 0; index < sums.length; index++) {
      signature[index] = (float) sums[index];
    }
    return signature;
  }

  private static void addToSketch(Sketch sketch, float[] values, double[] sums) {
    FloatBuffer weightSource = sketch.weights.viewElements();
    CharBuffer bucketSource = sketch.buckets.duplicate();
    float[] weights = new float[Math.min(Bytes.CHUNK_LENGTH, values.length)];
    char[] buckets = new char[weights.length];
    for (int begin = 0; begin < values.length; begin += weights.length) {
      int count = Math.min(weights.length, values.length - begin);
      weightSource.get(weights, 0, count);
      bucketSource.get(buckets, 0, count);
      for (int index = 0; index < count; index++) {
        sums[buckets[index]] += (double) weights[index] * values[begin + index];
      }
    }
  }
}
