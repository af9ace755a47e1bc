package acfl;

import java.nio.FloatBuffer;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The result of local training. The cluster receives trained minus start.
 *
 * @param start the parameters as the model held them before training. A 16-bit model rounds the
 *     served values when it loads them, and that rounding error is not training.
 * @param exampleCount the number of training examples
 * @param servedLoss the held-out loss of the served model, or NaN
 * @param localLoss the held-out loss of a model trained on this device's data alone, or NaN
 */
public record Update(
    Map<String, float[]> start,
    Map<String, float[]> trained,
    int exampleCount,
    double servedLoss,
    double localLoss) {

  private static final float MAX_MASK_VALUE = -1000;

  /** Creates an update without held-out losses. */
  public Update(Map<String, float[]> start, Map<String, float[]> trained, int exampleCount) {
    this(start, trained, exampleCount, Double.NaN, Double.NaN);
  }

  /** An encoded update. */
  record Body(byte[] bytes, int exampleCount) {}

  Body encodeBody(Assignment assignment, Encoding encoding) {
    for (TensorSchema schema : assignment.getTask().listTrainableTensors()) {
      Arguments.checkArgument(
          assignment.getTask().selectValues("start", start, schema) != trained.get(schema.name()),
          "start and trained share the array of tensor %s: copy it before training", schema.name());
    }
    return encodeBody(assignment, Model.wrapParameters(start), encoding);
  }

  /** Uses startModel instead of start. */
  Body encodeBody(Assignment assignment, Model startModel, Encoding encoding) {
    Arguments.checkArgument(
        assignment.signature != null, "assignment has no ticket: its check-in had no signature");
    Arguments.checkArgument(
        exampleCount > 0, "exampleCount is %d, expected at least 1", exampleCount);
    var builder = new TensorFileBuilder();
    var packedEncoder = new PackedEncoder();
    for (TensorSchema schema : assignment.getTask().listTrainableTensors()) {
      float[] delta = computeDelta(assignment, startModel, schema);
      Values initialValues = assignment.initialModel.getValues(schema.name());
      if (encoding == Encoding.F32 || schema.isStatistic() || hasMaskDelta(initialValues.viewElements(), delta)) {
        builder.addF32(schema.name(), schema.shape(), delta);
      } else if (encoding == Encoding.PACKED && delta.length >= PackedEncoder.MIN_TENSOR_LENGTH) {
        packedEncoder.addDelta(schema, delta);
      } else {
        builder.addI8(schema.name(), schema.shape(), delta);
      }
    }
    packedEncoder.writeTensors(builder, ThreadLocalRandom.current());
    builder.addSignature(assignment.signature, encoding);
    addLoss(builder, "served_loss", servedLoss, assignment.getTask());
    addLoss(builder, "local_loss", localLoss, assignment.getTask());
    return new Body(builder.encodeBody(), exampleCount);
  }

  private float[] computeDelta(Assignment assignment, Model startModel, TensorSchema schema) {
    Task task = assignment.getTask();
    float[] after = task.selectValues("trained", trained, schema);
    // The cluster adds a statistic's delta to the served value, to recover the device's own value.
    Model before = schema.isStatistic() ? assignment.trainingModel : startModel;
    Values values = before.getValues(schema.name());
    Arguments.checkArgument(
        values != null && values.getLength() == after.length,
        "start tensor %s is missing, or does not have %d elements", schema.name(), after.length);
    float[] delta = values.copyElements();
    for (int index = 0; index < delta.length; index++) {
      delta[index] = after[index] - delta[index];
    }
    task.validateMagnitude("the delta of tensor " + schema.name(), delta, schema.isStatistic());
    return delta;
  }

  /** Reports whether the delta of a mask, as from weight decay, would set its neighbors' scale. */
  private static boolean hasMaskDelta(FloatBuffer initialValues, float[] delta) {
    for (int index = 0; index < delta.length; index++) {
      if (initialValues.get(index) <= MAX_MASK_VALUE && delta[index] != 0) {
        return true;
      }
    }
    return false;
  }

  /** Omits a loss that is NaN or out of range, since the delta is valid without it. */
  private static void addLoss(TensorFileBuilder builder, String key, double loss, Task task) {
    if (Math.abs(loss) <= task.maxAbsoluteValue()) {
      builder.addMetadata(key, Float.toString((float) loss));
    }
  }
}
