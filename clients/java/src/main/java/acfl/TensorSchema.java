package acfl;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * One tensor of the task's model.
 *
 * @param isTrainable false for a frozen tensor, which is downloaded once and never uploaded
 * @param isStatistic true for a running statistic, such as BatchNorm's, which needs no gradient
 * @param aliases the other names of a tied weight; parameter maps use only name
 * @param sha256 the digest of an external tensor, which the app ships, and otherwise empty
 */
public record TensorSchema(
    String name,
    List<Long> shape,
    boolean isTrainable,
    boolean isStatistic,
    List<String> aliases,
    String dtype,
    String sha256) {

  /** Creates the schema of an "F32" tensor that is not external. */
  public TensorSchema(
      String name, List<Long> shape, boolean isTrainable, boolean isStatistic, List<String> aliases) {
    this(name, shape, isTrainable, isStatistic, aliases, "F32", "");
  }

  /** Parses the field "tensors" of a task or a manifest. */
  static List<TensorSchema> parseList(JsonObject parent) throws InvalidDataException {
    List<TensorSchema> tensors = new ArrayList<>();
    for (Object tensor : parent.getList("tensors", Object.class)) {
      tensors.add(parseJson(JsonObject.wrapValue(tensor)));
    }
    return Collections.unmodifiableList(tensors);
  }

  private static TensorSchema parseJson(JsonObject json) throws InvalidDataException {
    return new TensorSchema(
        json.getField("name", String.class),
        json.getList("shape", Long.class),
        json.getField("trainable", Boolean.class),
        json.hasField("statistic"),
        json.hasField("aliases") ? json.getList("aliases", String.class) : Collections.emptyList(),
        json.getField("dtype", String.class),
        json.hasField("sha256") ? json.getField("sha256", String.class) : "");
  }

  boolean isExternal() {
    return !sha256.isEmpty();
  }

  /** Returns the product of the dimensions. */
  public int countElements() {
    long elementCount = 1;
    for (long dimension : shape) {
      elementCount *= dimension;
    }
    return Math.toIntExact(elementCount);
  }
}
