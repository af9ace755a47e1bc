package acfl;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** Combines the frozen tensors that are downloaded with the external ones, which the app ships. */
final class FrozenTensors {
  private final Map<String, Tensor> externalTensors;
  // The SHA-256 of each external tensor that has been checked.
  private final Map<String, String> digests = new HashMap<>();

  FrozenTensors(Map<String, Tensor> externalTensors) {
    this.externalTensors = externalTensors;
  }

  static boolean requiresDownload(Task task) {
    return task.tensors().stream().anyMatch(schema -> !schema.isTrainable() && !schema.isExternal());
  }

  /** Throws IllegalArgumentException unless the app has each external tensor of task. */
  void verifyExternalTensors(Task task) {
    for (TensorSchema schema : task.tensors()) {
      if (schema.isExternal()) {
        verifyExternalTensor(schema);
      }
    }
  }

  /** body is null unless requiresDownload. The caller has verified the external tensors. */
  Map<String, Tensor> collectTensors(Task task, ByteBuffer body) throws InvalidDataException {
    TensorFile file = body == null ? null : TensorFile.parseBody(body);
    Map<String, Tensor> tensors = new LinkedHashMap<>();
    for (TensorSchema schema : task.tensors()) {
      String name = schema.name();
      if (!schema.isTrainable()) {
        Tensor tensor = schema.isExternal() ? findExternalTensor(schema) : file.getTensor(name);
        if (!tensor.getShape().equals(schema.shape())) {
          throw new InvalidDataException(
              "tensor %s has shape %s, expected %s", name, tensor.getShape(), schema.shape());
        }
        tensors.put(name, tensor);
      }
    }
    return Collections.unmodifiableMap(tensors);
  }

  /** A checkpoint can have any one name of a tied weight. Returns null if it has none. */
  private Tensor findExternalTensor(TensorSchema schema) {
    Tensor tensor = externalTensors.get(schema.name());
    for (String alias : schema.aliases()) {
      tensor = tensor != null ? tensor : externalTensors.get(alias);
    }
    return tensor;
  }

  private void verifyExternalTensor(TensorSchema schema) {
    String name = schema.name();
    Tensor tensor = findExternalTensor(schema);
    Arguments.checkArgument(
        tensor != null,
        "external tensor \"%s\" is missing; pass the task's base model to setExternalTensors", name);
    Arguments.checkArgument(
        tensor.getDtype().equals(schema.dtype()) && tensor.getShape().equals(schema.shape()),
        "external tensor \"%s\" is %s %s, expected %s %s",
        name, tensor.getDtype(), tensor.getShape(), schema.dtype(), schema.shape());
    String digest = digests.computeIfAbsent(name, key -> Bytes.computeSha256(tensor.getData()));
    Arguments.checkArgument(
        digest.equals(schema.sha256()),
        "external tensor \"%s\" has SHA-256 %.8s..., expected %.8s...; the app has another base model than the task",
        name, digest, schema.sha256());
  }
}
