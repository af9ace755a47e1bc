package acfl;

import java.io.IOException;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.DoubleSupplier;

/**
 * The Learner of one round. It loads and evaluates no model twice in a row, restores the learner's
 * model after a failure, and knows the step that failed.
 */
final class RoundLearner {
  private final Learner learner;
  private final Snapshots snapshots;
  private final Map<Model, Double> heldOutLosses = new WeakHashMap<>();
  private final Map<Model, Double> losses = new WeakHashMap<>();
  // Both are null before setTask.
  private Reference reference;
  private Model deployedModel;
  // The model that the learner holds unchanged, or null.
  private Model loadedModel;
  // What a failure restores. Both are null before the first call of the learner.
  private Model originalModel;
  private Map<String, Tensor> originalFrozenTensors;
  private String step = "download";

  RoundLearner(Learner learner, Snapshots snapshots) {
    this.learner = learner;
    this.snapshots = snapshots;
  }

  static void addSuppressedFailure(Throwable failure, Throwable secondFailure) {
    if (secondFailure != failure) {
      failure.addSuppressed(secondFailure);
    }
  }

  void setTask(Task task, Reference reference, Model deployedModel) {
    learner.setTask(task);
    this.reference = reference;
    this.deployedModel = deployedModel;
    loadedModel = null;
  }

  boolean isUsed() {
    return originalModel != null;
  }

  /** Returns the value of "failure" in a metrics report. */
  String getStep() {
    return step;
  }

  void setStep(String step) {
    this.step = step;
  }

  /** Returns null if the device has no training data. */
  float[] computeSignature() throws IOException {
    step = "signature";
    loadModel(reference.model);
    loadedModel = null;
    Map<String, float[]> gradient = learner.computeGradient();
    return gradient.isEmpty() ? null : reference.computeSignature(gradient);
  }

  double evaluateModel(Model model) throws IOException {
    return getLoss(heldOutLosses, model, learner::evaluateModel);
  }

  double computeLoss(Model model) throws IOException {
    return getLoss(losses, model, learner::computeLoss);
  }

  /** Returns model with any rounding that the learner applies. */
  Model captureLoadedModel(Model model) throws IOException {
    step = "training";
    loadModel(model);
    return snapshots.captureModel(learner.exportParameters(), model);
  }

  /** Returns the example count. The learner holds the trained model until another is loaded. */
  int trainModel(Model model, Object clientConfig) throws IOException {
    step = "training";
    loadModel(model);
    loadedModel = null;
    int exampleCount = learner.trainModel(clientConfig);
    Exchange.throwIfInterrupted();
    return exampleCount;
  }

  Map<String, float[]> exportParameters() {
    return learner.exportParameters();
  }

  boolean isTrainedModelFinite() {
    return learner.exportParameters().values().stream()
        .allMatch(
            values -> Float.isFinite(TensorFileBuilder.findMaxMagnitude(values, 0, values.length)));
  }

  double evaluateTrainedModel() throws IOException {
    return callLossFunction(learner::evaluateModel);
  }

  double computeTrainedLoss() throws IOException {
    return callLossFunction(learner::computeLoss);
  }

  Model captureTrainedModel() throws IOException {
    loadedModel = snapshots.captureModel(learner.exportParameters(), null);
    return loadedModel;
  }

  /** Loads the round's result. No later step can fail, so the original model is not captured. */
  void deployModel(Model model) {
    if (model != loadedModel) {
      loadedModel = null;
      learner.loadParameters(model.copyParameters(), reference.getFrozenTensors());
      loadedModel = model;
    }
  }

  Map<String, Metric> computeMetrics() {
    return learner.computeMetrics();
  }

  void restoreModel(Throwable failure) {
    try {
      if (reference != null) {
        captureOriginalModel();
        learner.loadParameters(originalModel.copyParameters(), originalFrozenTensors);
      }
    } catch (IOException | RuntimeException secondFailure) {
      addSuppressedFailure(failure, secondFailure);
    }
  }

  private double getLoss(Map<Model, Double> cache, Model model, DoubleSupplier function)
      throws IOException {
    if (!cache.containsKey(model)) {
      loadModel(model);
      cache.put(model, callLossFunction(function));
    }
    return cache.get(model);
  }

  private double callLossFunction(DoubleSupplier function) throws IOException {
    Exchange.throwIfInterrupted();
    String outerStep = step;
    step = "evaluation";
    double loss = function.getAsDouble();
    step = outerStep;
    return loss;
  }

  private void loadModel(Model model) throws IOException {
    captureOriginalModel();
    deployModel(model);
    // Training or a gradient follows, which a stopped job must not start.
    Exchange.throwIfInterrupted();
  }

  /** Never pairs parameters with frozen tensors that they may not belong to. */
  private void captureOriginalModel() throws IOException {
    if (originalModel != null) {
      return;
    }
    Map<String, float[]> parameters = null;
    try {
      parameters = learner.exportParameters();
    } catch (RuntimeException failure) {
      // A learner need not have a model before the first call of loadParameters.
      Client.LOGGER.fine("the learner exports no model to restore after a failure: " + failure);
    }
    boolean hasModel = parameters != null && !parameters.isEmpty();
    Map<String, Tensor> frozen = hasModel ? learner.exportFrozenTensors() : null;
    originalFrozenTensors = frozen != null ? frozen : reference.getFrozenTensors();
    boolean isRestorable = hasModel && (frozen != null || originalFrozenTensors.isEmpty());
    originalModel =
        isRestorable ? snapshots.captureModel(parameters, deployedModel) : deployedModel;
  }
}
