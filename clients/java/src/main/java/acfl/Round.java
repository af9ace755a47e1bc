package acfl;

import acfl.RoundResult.ModelSource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** One execution of {@link Client#runRound}. */
final class Round {
  private final Client client;
  private final Learner learner;
  private final Map<ModelSource, Double> losses = new EnumMap<>(ModelSource.class);
  private ModelSource bestSource = ModelSource.SERVED;
  private Map<String, float[]> bestParameters;
  // The learner's model before the round. originalParameters is empty if it had none.
  private Map<String, float[]> originalParameters = Collections.emptyMap();
  // The references of the tasks that originalParameters can belong to, the likeliest first.
  private final List<Reference> references = new ArrayList<>();

  Round(Client client, Learner learner) {
    this.client = client;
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
    bestParameters = assignment.parameters;
    if (assignment.signature != null) {
      Update update = trainModels(assignment);
      if (!receipt.isPresent() && assignment.getNextUploadDelay().isZero()) {
        receipt = Optional.of(client.uploadUpdate(assignment, update));
      } else {
        // A round that skips its upload must not deploy a diverged model either.
        update.validateDeltas(assignment);
      }
    }
    loadParameters(Assignment.copyTensors(bestParameters));
    return new RoundResult(assignment, receipt, Collections.unmodifiableMap(losses), bestSource);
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
      // references is empty if the failure preceded the first call of the learner.
      return !references.isEmpty() && client.refreshTask();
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
    if (references.isEmpty()) {
      saveModel();
    }
    if (!references.contains(reference)) {
      references.add(reference);
    }
    loadParameters(reference.copyParameters());
    Map<String, float[]> gradient = learner.computeGradient();
    float[] signature = gradient.isEmpty() ? null : reference.computeSignature(gradient);
    // The cluster delays its releases for the reports of the devices that offer to evaluate.
    if (signature == null || Double.isNaN(evaluateModel())) {
      return client.checkIn(signature);
    }
    return client.checkIn(
        signature,
        parameters -> {
          loadModel(parameters, reference);
          return learner.evaluateModel();
        });
  }

  private void saveModel() {
    try {
      originalParameters = exportCopy();
    } catch (RuntimeException failure) {
      // A learner need not have a model before the first call of loadParameters.
      Client.LOGGER.fine("the learner exports no model to restore after a failure: " + failure);
    }
    FrozenTensorLog.findLatestReference(learner, client.getStatePath()).ifPresent(references::add);
  }

  /** The model of an updated application can belong to the task that replaced the stored one. */
  private void restoreModel(Throwable failure) {
    if (originalParameters.isEmpty()) {
      return;
    }
    references.sort(Comparator.comparing(reference -> !reference.hasSizesOf(originalParameters)));
    for (Reference reference : references) {
      try {
        loadModel(originalParameters, reference);
        return;
      } catch (RuntimeException secondFailure) {
        addSuppressedFailure(failure, secondFailure);
      }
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
    recordLoss(ModelSource.FINE_TUNED, trained, evaluateModel());
    double localLoss = Double.NaN;
    if (!losses.isEmpty()) {
      loadParameters(client.getReference().copyParameters());
      learner.trainModel(clientConfig);
      Map<String, float[]> local = exportCopy();
      localLoss = evaluateModel();
      recordLoss(ModelSource.LOCAL, local, localLoss);
    }
    return new Update(start, trained, exampleCount, servedLoss, localLoss);
  }

  private double evaluateModel() throws IOException {
    Exchange.throwIfInterrupted();
    return learner.evaluateModel();
  }

  /** Records a finite loss, and selects parameters if that loss is the lowest. */
  private void recordLoss(ModelSource source, Map<String, float[]> parameters, double loss) {
    if (Double.isFinite(loss)) {
      if (loss < losses.getOrDefault(bestSource, Double.POSITIVE_INFINITY)) {
        bestSource = source;
        bestParameters = parameters;
      }
      losses.put(source, loss);
    }
  }

  private void loadParameters(Map<String, float[]> parameters) throws IOException {
    loadModel(parameters, client.getReference());
    // Training or a gradient follows, which a stopped job must not start.
    Exchange.throwIfInterrupted();
  }

  private void loadModel(Map<String, float[]> parameters, Reference reference) {
    learner.loadParameters(parameters, reference.getFrozenTensors());
    FrozenTensorLog.recordLoad(learner, reference);
  }

  private Map<String, float[]> exportCopy() {
    return Assignment.copyTensors(learner.exportParameters());
  }
}
