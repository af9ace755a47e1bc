package acfl;

import java.io.IOException;
import java.lang.ref.SoftReference;
import java.nio.ByteBuffer;
import java.nio.FloatBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/**
 * Trainable tensors by name, in a mapped file or in their wire format. The library keeps every
 * model in this form, so that the heap holds at most one copy besides the learner's.
 */
final class Model {
  interface Parser {
    Model parseModel() throws IOException;
  }

  private final Map<String, Values> tensors;

  Model(Map<String, Values> tensors) {
    this.tensors = tensors;
  }

  /** Returns a view, which changes with the arrays. */
  static Model wrapParameters(Map<String, float[]> parameters) {
    Map<String, Values> tensors = new LinkedHashMap<>();
    parameters.forEach(
        (name, values) -> tensors.put(name, Values.wrapBuffer(FloatBuffer.wrap(values))));
    return new Model(tensors);
  }

  static Model parseFile(Task task, TensorFile file) throws InvalidDataException {
    Map<String, Values> tensors = new LinkedHashMap<>();
    for (TensorSchema schema : task.listTrainableTensors()) {
      tensors.put(schema.name(), file.getValues(schema.name(), schema.countElements()));
    }
    return new Model(tensors);
  }

  /** Returns null for an absent tensor. */
  Values getValues(String name) {
    return tensors.get(name);
  }

  /** Returns the tensors of file that have the names and the lengths of this model's. */
  Model parseCopy(TensorFile file) throws InvalidDataException {
    Map<String, Values> copy = new LinkedHashMap<>();
    for (Map.Entry<String, Values> tensor : tensors.entrySet()) {
      copy.put(tensor.getKey(), file.getValues(tensor.getKey(), tensor.getValue().getLength()));
    }
    return new Model(copy);
  }

  /** Returns an equal model that lets the collector free this one. parser then creates it again. */
  Model holdSoftly(Parser parser) {
    var reference = new AtomicReference<>(new SoftReference<>(this));
    Supplier<Model> source =
        () -> {
          Model model = reference.get().get();
          try {
            if (model == null) {
              model = parser.parseModel();
              reference.set(new SoftReference<>(model));
            }
          } catch (IOException error) {
            throw new LocalException(error);
          }
          return model;
        };
    Map<String, Values> views = new LinkedHashMap<>();
    tensors.forEach(
        (name, values) ->
            views.put(name, new Values(values.getLength(), output -> source.get().getValues(name).fillArray(output))));
    return new Model(views);
  }

  Map<String, float[]> copyParameters() {
    Map<String, float[]> parameters = new LinkedHashMap<>();
    tensors.forEach((name, values) -> parameters.put(name, values.copyElements()));
    return parameters;
  }

  /** Returns this model, and throws if a value is not finite. */
  Model validateValues() throws InvalidDataException {
    for (Map.Entry<String, Values> tensor : tensors.entrySet()) {
      tensor.getValue().getFiniteElements(tensor.getKey());
    }
    return this;
  }

  boolean isStored() {
    return tensors.values().stream().allMatch(Values::isStored);
  }

  /** One of the two models must be stored, or the heap holds two copies. */
  boolean hasEqualValues(Model other) {
    return tensors.keySet().equals(other.tensors.keySet())
        && tensors.keySet().stream()
            .allMatch(name -> viewTensor(name).equals(other.viewTensor(name)));
  }

  /** Writes an F32 safetensors body with the metadata of builder. */
  void writeBody(TensorFileBuilder builder, BodyWriter writer) {
    long offset = 0;
    for (Map.Entry<String, Values> tensor : tensors.entrySet()) {
      long length = tensor.getValue().getLength();
      long end = offset + Float.BYTES * length;
      builder.declareTensor(
          tensor.getKey(), "F32", TensorFileBuilder.createVectorShape(length), offset, end);
      offset = end;
    }
    writer.startBody(builder.encodeBody());
    ByteBuffer chunk = Bytes.allocateBuffer(Float.BYTES * Bytes.CHUNK_LENGTH);
    float[] elements = new float[Bytes.CHUNK_LENGTH];
    for (String name : tensors.keySet()) {
      for (FloatBuffer source = viewTensor(name); source.hasRemaining(); ) {
        int count = Math.min(elements.length, source.remaining());
        source.get(elements, 0, count);
        chunk.asFloatBuffer().put(elements, 0, count);
        writer.appendBytes(chunk.array(), Float.BYTES * count);
      }
    }
  }

  void saveFile(StoredFile file, String key, TensorFileBuilder builder) {
    try (var writer = new StoredFile.Writer(file.path(), key)) {
      writeBody(builder, writer);
      writer.commitFile();
    }
  }

  private FloatBuffer viewTensor(String name) {
    return tensors.get(name).viewElements();
  }
}
