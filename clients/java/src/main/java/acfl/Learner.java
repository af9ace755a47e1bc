package acfl;

import java.util.Collections;
import java.util.Map;

/**
 * The application's model and one device's data. A parameter map holds each trainable tensor by
 * name, in row-major order. Methods may keep and modify the arrays that they receive, and may
 * return the model's own arrays. The methods that return a loss must not change the model.
 */
public interface Learner {
  /** Is a round's first call. It is repeated if the cluster has replaced the task. */
  default void setTask(Task task) {}

  /** Replaces the model's tensors. frozen is the same for all models of a task. */
  void loadParameters(Map<String, float[]> parameters, Map<String, Tensor> frozen);

  /**
   * Returns the model's trainable tensors, with any rounding that the model has applied. A round
   * calls it first, and loads the result again if it fails. A learner that has no model yet may
   * return null or an empty map, or throw.
   */
  Map<String, float[]> exportParameters();

  /**
   * Returns the frozen argument of the last loadParameters, or any map that loadParameters accepts
   * for the current model. A failed round loads it again, with the exported parameters.
   *
   * <p>The default is null. If the task has frozen tensors, a failed round then loads {@link
   * Client#getDeployedModel}, since the exported parameters can belong to other frozen tensors.
   */
  default Map<String, Tensor> exportFrozenTensors() {
    return null;
  }

  /**
   * Returns the gradient of the mean loss over the training examples, without dropout and without
   * counting padding, or an empty map if the device has no data yet.
   */
  Map<String, float[]> computeGradient();

  /**
   * Trains the model with a new optimizer state, and returns the number of examples.
   *
   * @param clientConfig see {@link Task#clientConfig}
   */
  int trainModel(Object clientConfig);

  /** Returns the model's mean loss on held-out data, or NaN if the device has none. */
  default double evaluateModel() {
    return Double.NaN;
  }

  /**
   * Returns the model's mean loss on all of the device's data, training and held-out, which selects
   * the model to deploy. The default is evaluateModel. NaN deploys the offer unchecked.
   */
  default double computeLoss() {
    return evaluateModel();
  }

  /** Measures the deployed model, in a sampled round of a task with {@link Task#metrics}. */
  default Map<String, Metric> computeMetrics() {
    return Collections.emptyMap();
  }
}
