package acfl;

import acfl.DeploymentStore.Deployment;
import acfl.RoundResult.ModelSource;
import java.io.IOException;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;

/** One execution of {@link Client#runRound}. */
final class Round {
  private record Model(Map<String, float[]> parameters, Map<String, Tensor> frozen) {}

  private final Client client;
  private final DeploymentStore deployments;
  private final Learner learner;
  // The finite held-out losses.
  private final Map<ModelSource, Double> losses = new EnumMap<>(ModelSource.class);
  // The better of the fine-tuned and the local model. Both are null without a finite held-out loss.
  private ModelSource personalSource;
  private Map<String, float[]> personalParameters;
  // Null if the device has none.
  private Deployment incumbent;
  // The model that a failure restores. It is null before the first call of the learner.
  private Model originalModel;

  Round(Client client, DeploymentStore deployments, Learner learner) {
    this.client = client;
    this.deployments = deployments;
    this.learner = learner;
  }

  /** Restores the learner's model if a step fails. */
  RoundResult runSteps() throws IOException {
    try {
      return runUnprotectedSteps();
    } catch (IOException | RuntimeException | Error failure) {
      restoreModel(failure);
      throw failure;
    }
  }

  private RoundResult runUnprotectedSteps() throws IOException {
    Optional<Receipt> receipt = resumeInterruptedUpload();
    Assignment assignment;
    try {
      assignment = checkIn();
    } catch (RefusedException refusal) {
      if (!refusal.getCode().equals(Problem.TASK_MISMATCH)) {
        throw refusal;
      }
      assignment = checkIn();
    } catch (RuntimeException failure) {
      // An outdated task can cause the failure, and only a check-in would replace it.
      if (!refreshTask(failure)) {
        throw failure;
      }
      assignment = checkIn();
    }
    if (assignment.headers.isIncumbentWithdrawn() && incumbent != null) {
      incumbent = null;
      deployments.deleteDeployment();
    }
    Update update = assignment.signature == null ? null : trainModels(assignment);
    Decision decision = decideModel(assignment);
    if (update != null && !receipt.isPresent() && assignment.getNextUploadDelay().isZero()) {
      receipt = Optional.of(client.uploadUpdate(assignment, update));
    }
    decision.saveSelection(deployments, assignment.getTask());
    loadParameters(Assignment.copyTensors(decision.getParameters()));
    return new RoundResult(
        assignment,
        receipt,
        Collections.unmodifiableMap(losses),
        decision.getSource(),
        decision.getReason());
  }

  private Decision decideModel(Assignment assignment) throws IOException {
    Decision.LossFunction lossFunction =
        parameters -> {
          if (assignment.signature == null) {
            return Double.NaN;
          }
          loadParameters(Assignment.copyTensors(parameters));
          return learner.computeLoss();
        };
    var decision = new Decision(lossFunction, assignment, incumbent, client.getReference());
    if (personalSource == null) {
      return decision;
    }
    double sharedLoss = losses.getOrDefault(ModelSource.SERVED, Double.NaN);
    if (decision.getSource() != ModelSource.SERVED) {
      loadParameters(Assignment.copyTensors(decision.getParameters()));
      sharedLoss = evaluateModel();
    }
    if (!Double.isFinite(sharedLoss) || losses.get(personalSource) < sharedLoss) {
      String entry = personalSource == ModelSource.LOCAL ? "" : assignment.headers.headEntry();
      decision.addCandidate(personalSource, personalParameters, entry);
    }
    return decision;
  }

  private Optional<Receipt> resumeInterruptedUpload() throws IOException {
    try {
      return client.resumeUpload();
    } catch (RefusedException refusal) {
      if (client.hasPendingUpload()) {
        throw refusal;
      }
      Client.LOGGER.warning("the update of an interrupted round was refused: " + refusal);
      return Optional.empty();
    }
  }

  /** Reports whether the task or its settings have changed. Adds its own error to failure. */
  private boolean refreshTask(RuntimeException failure) {
    try {
      return originalModel != null && client.refreshTask();
    } catch (IOException | RuntimeException secondFailure) {
      addSuppressedFailure(failure, secondFailure);
      return false;
    }
  }

  private static void addSuppressedFailure(Throwable failure, Throwable secondFailure) {
    if (secondFailure != failure) {
      failure.addSuppressed(secondFailure);
    }
  }

  private Assignment checkIn() throws IOException {
    Reference reference = client.getReference();
    incumbent = deployments.loadDeployment(client.getTask());
    if (originalModel == null) {
      originalModel = exportModel(reference);
    }
    loadParameters(reference.copyParameters());
    Map<String, float[]> gradient = learner.computeGradient();
    float[] signature = gradient.isEmpty() ? null : reference.computeSignature(gradient);
    ToDoubleFunction<Map<String, float[]>> evaluator =
        parameters -> {
          learner.loadParameters(parameters, reference.getFrozenTensors());
          return learner.evaluateModel();
        };
    // The cluster delays its releases for the reports of the devices that offer to evaluate.
    boolean isEvaluator = signature != null && !Double.isNaN(evaluateModel());
    boolean isDeciding = isEvaluator || (signature != null && !Double.isNaN(learner.computeLoss()));
    String incumbentEntry = incumbent == null ? "" : incumbent.entry();
    return client.checkIn(signature, isEvaluator ? evaluator : null, isDeciding, incumbentEntry);
  }

  /** Never pairs parameters with frozen tensors that they may not belong to. */
  private Model exportModel(Reference reference) {
    Map<String, float[]> parameters;
    try {
      parameters = exportCopy();
    } catch (RuntimeException failure) {
      // A learner need not have a model before the first call of loadParameters.
      Client.LOGGER.fine("the learner exports no model to restore after a failure: " + failure);
      parameters = Collections.emptyMap();
    }
    Map<String, Tensor> frozen = parameters.isEmpty() ? null : learner.exportFrozenTensors();
    if (frozen != null) {
      return new Model(parameters, frozen);
    }
    if (parameters.isEmpty() || !reference.getFrozenTensors().isEmpty()) {
      parameters = incumbent == null ? reference.copyParameters() : incumbent.parameters();
    }
    return new Model(parameters, reference.getFrozenTensors());
  }

  private void restoreModel(Throwable failure) {
    try {
      if (originalModel != null) {
        learner.loadParameters(originalModel.parameters, originalModel.frozen);
      }
    } catch (RuntimeException secondFailure) {
      addSuppressedFailure(failure, secondFailure);
    }
  }

  private Update trainModels(Assignment assignment) throws IOException {
    Object clientConfig = assignment.getTask().clientConfig();
    double servedLoss = assignment.servedLoss;
    if (Double.isNaN(servedLoss)) {
      loadParameters(assignment.copyParameters());
      servedLoss = evaluateModel();
    }
    recordLoss(ModelSource.SERVED, assignment.parameters, servedLoss);
    loadParameters(assignment.copyTrainingParameters());
    Map<String, float[]> start = exportCopy();
    int exampleCount = learner.trainModel(clientConfig);
    Map<String, float[]> trained = exportCopy();
    // A round that skips its upload must not deploy a diverged model either.
    new Update(start, trained, exampleCount).validateDeltas(assignment);
    recordLoss(ModelSource.FINE_TUNED, trained, evaluateModel());
    double localLoss = Double.NaN;
    if (!losses.isEmpty()) {
      loadParameters(client.getReference().copyParameters());
      learner.trainModel(clientConfig);
      Map<String, float[]> local = exportCopy();
      localLoss = evaluateModel();
      // A diverged local model is no candidate, and must not stop the rounds.
      if (local.values().stream().allMatch(Round::isFinite)) {
        recordLoss(ModelSource.LOCAL, local, localLoss);
      }
    }
    return new Update(start, trained, exampleCount, servedLoss, localLoss);
  }

  private static boolean isFinite(float[] values) {
    return Float.isFinite(TensorFileBuilder.findMaxMagnitude(values, 0, values.length));
  }

  private double evaluateModel() throws IOException {
    Exchange.throwIfInterrupted();
    return learner.evaluateModel();
  }

  /** Records a finite held-out loss, and keeps the best model that was trained on this device. */
  private void recordLoss(ModelSource source, Map<String, float[]> parameters, double loss) {
    if (Double.isFinite(loss)) {
      losses.put(source, loss);
      if (source != ModelSource.SERVED
          && (personalSource == null || loss < losses.get(personalSource))) {
        personalSource = source;
        personalParameters = parameters;
      }
    }
  }

  private void loadParameters(Map<String, float[]> parameters) throws IOException {
    learner.loadParameters(parameters, client.getReference().getFrozenTensors());
    // Training or a gradient follows, which a stopped job must not start.
    Exchange.throwIfInterrupted();
  }

  private Map<String, float[]> exportCopy() {
    return Assignment.copyTensors(learner.exportParameters());
  }
}
