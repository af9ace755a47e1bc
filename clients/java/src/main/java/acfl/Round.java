package acfl;

import acfl.DeploymentStore.Deployment;
import acfl.RoundResult.ModelSource;
import java.io.IOException;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;

/** One execution of {@link Client#runRound}. */
final class Round {
  private final Client client;
  private final DeploymentStore deployments;
  private final Schedule schedule;
  private final RoundLearner learner;
  // The finite held-out losses.
  private final Map<ModelSource, Double> losses = new EnumMap<>(ModelSource.class);
  // Null if the device has none.
  private Deployment incumbent;
  private Optional<Receipt> receipt = Optional.empty();
  private Answer answer;
  private String metricsTicket = "";
  private boolean isEvaluator;
  private boolean isDeciding;

  Round(Client client, DeploymentStore deployments, Schedule schedule, RoundLearner learner) {
    this.client = client;
    this.deployments = deployments;
    this.schedule = schedule;
    this.learner = learner;
  }

  /**
   * Restores the learner's model if a step fails, unless the deployed one is deleted. A round stores a model only once
   * the learner has loaded it. So the directory shows a withdrawal until the learner holds a replacement, whichever
   * round or Client has received that withdrawal.
   */
  RoundResult runSteps() throws IOException {
    boolean hadDeployment = deployments.hasFile() || schedule.hasRefreshed();
    try {
      Assignment assignment = checkInToCurrentTask();
      // Any reply to the check-in can have withdrawn the model, also one whose download has failed.
      if (!deployments.hasDeployment(client.getTask())) {
        incumbent = null;
      }
      return assignment == null ? keepDeployedModel() : useAssignment(assignment);
    } catch (IOException | RuntimeException | Error failure) {
      String step = Problem.isLocalFailure(failure) ? "storage" : learner.getStep();
      if (hadDeployment && !deployments.hasFile()) {
        loadInitialModel(failure);
      } else {
        learner.restoreModel(failure);
      }
      reportOutcome("failure", Json.quoteString(step));
      throw failure;
    }
  }

  /** Adds its own error to failure. */
  private void loadInitialModel(Throwable failure) {
    try {
      Reference reference = client.getReference();
      learner.setTask(client.getTask(), reference, reference.model);
      learner.deployModel(reference.model);
    } catch (IOException | RuntimeException secondFailure) {
      RoundLearner.addSuppressedFailure(failure, secondFailure);
    }
  }

  /** Returns null if the round is deferred and needs no model. */
  private Assignment checkInToCurrentTask() throws IOException {
    try {
      return checkIn();
    } catch (RefusedException refusal) {
      if (!refusal.getCode().equals(Problem.TASK_MISMATCH)) {
        throw refusal;
      }
    } catch (RuntimeException failure) {
      // An outdated task can cause the failure, and only a check-in would replace it.
      if (!refreshTask(failure)) {
        throw failure;
      }
    }
    return checkIn();
  }

  /** Reports whether the task or its settings have changed. Adds its own error to failure. */
  private boolean refreshTask(RuntimeException failure) {
    try {
      return learner.isUsed() && client.refreshTask();
    } catch (IOException | RuntimeException secondFailure) {
      RoundLearner.addSuppressedFailure(failure, secondFailure);
      return false;
    }
  }

  private Assignment checkIn() throws IOException {
    answer = client.findSuspension();
    try {
      if (answer == null && !receipt.isPresent()) {
        receipt = client.resumeInterruptedUpload();
      }
    } catch (RefusedException | UnavailableException failure) {
      answer = askWithPendingUpload();
      if (answer == null) {
        throw failure;
      }
    }
    Reference reference = client.getReference();
    incumbent = deployments.loadDeployment(client.getTask());
    learner.setTask(client.getTask(), reference, getDeployedModel());
    if (answer != null) {
      return null;
    }
    try {
      AskReply reply = client.sendAsk(getIncumbentEntry(), false);
      answer = reply.answer();
      boolean needsModel = !reply.isDeferred() || isRefreshRequired(reply);
      // The round can end or fail before a check-in repeats the withdrawal.
      if (reply.isIncumbentWithdrawn()) {
        incumbent = null;
        deployments.deleteDeployment();
      }
      if (!needsModel) {
        return null;
      }
      metricsTicket = reply.metricsTicket();
      // The update of an interrupted round is this round's upload.
      boolean isTraining = !reply.isDeferred() && !receipt.isPresent();
      float[] signature = isTraining ? learner.computeSignature() : null;
      // The cluster delays its releases for the reports of the devices that offer to evaluate.
      isEvaluator = !Double.isNaN(learner.evaluateModel(reference.model));
      isDeciding =
          !Double.isNaN(learner.computeLoss(reference.model))
              || isEvaluator
              || !Double.isNaN(learner.computeLoss(getDeployedModel()));
      learner.setStep("download");
      return client.checkIn(
          signature, isEvaluator ? learner::evaluateModel : null, isDeciding, getIncumbentEntry());
    } catch (RefusedException refusal) {
      answer = Answer.convertRefusal(refusal, answer == null ? 0 : answer.group());
      if (answer == null) {
        throw refusal;
      }
      metricsTicket = "";
      return null;
    }
  }

  /** Applies any withdrawal, and returns a deferral or null. A failed upload must not withhold them. */
  private Answer askWithPendingUpload() throws IOException {
    try {
      incumbent = deployments.loadDeployment(client.getTask());
      AskReply reply = client.sendAsk(getIncumbentEntry(), true);
      if (reply.isIncumbentWithdrawn()) {
        deployments.deleteDeployment();
      }
      return reply.isDeferred() ? reply.answer() : null;
    } catch (RefusedException refusal) {
      return Answer.convertRefusal(refusal, 0);
    } catch (UnavailableException failure) {
      return null;
    }
  }

  private boolean isRefreshRequired(AskReply reply) throws IOException {
    if (incumbent == null || reply.retryAfterSeconds() > 0) {
      return incumbent == null;
    }
    return schedule.isRefreshDue()
        || reply.isIncumbentWithdrawn()
        || (reply.isEvaluationRequested()
            && !Double.isNaN(learner.evaluateModel(client.getReference().model)));
  }

  private String getIncumbentEntry() {
    return incumbent == null ? "" : incumbent.entry();
  }

  private Model getDeployedModel() throws IOException {
    return incumbent == null ? client.getReference().model : incumbent.model();
  }

  private RoundResult keepDeployedModel() throws IOException {
    Model model = getDeployedModel();
    learner.deployModel(model);
    var headers = Assignment.Headers.createWithoutReply(answer, client.loadVersionFloor());
    return new RoundResult(
        new Assignment(headers, model, model, null, client.getTask()),
        receipt,
        Collections.emptyMap(),
        incumbent == null ? ModelSource.INITIAL : ModelSource.INCUMBENT,
        "the round was deferred, so the deployed model stays");
  }

  private RoundResult useAssignment(Assignment assignment) throws IOException {
    metricsTicket = assignment.headers.metricsTicket();
    if (answer.deferral().isPresent()) {
      assignment.answer = answer;
    }
    if (isEvaluator) {
      recordLoss(ModelSource.SERVED, learner.evaluateModel(assignment.model));
    }
    Decision.LossFunction lossFunction = isDeciding ? learner::computeLoss : model -> Double.NaN;
    var decision = new Decision(lossFunction, assignment, incumbent, client.getReference());
    if (assignment.signature != null && !assignment.getDeferral().isPresent()) {
      Update.Body body = trainModels(assignment, decision);
      learner.setStep("upload");
      receipt = Optional.of(client.uploadBody(assignment, body));
    }
    learner.deployModel(decision.getModel());
    decision.saveSelection(deployments, assignment.getTask(), client.isTaskStored());
    schedule.recordRefresh();
    // A failed write selects another model.
    learner.deployModel(decision.getModel());
    return new RoundResult(
        assignment,
        receipt,
        Collections.unmodifiableMap(losses),
        decision.getSource(),
        decision.getReason(),
        reportMetrics(assignment.getTask()));
  }

  /** Gives decision the local or the fine-tuned model if its held-out loss is the lowest. */
  private Update.Body trainModels(Assignment assignment, Decision decision) throws IOException {
    Object clientConfig = assignment.getTask().clientConfig();
    double lowestLoss = isEvaluator ? learner.evaluateModel(decision.getModel()) : Double.NaN;
    double localLoss = Double.NaN;
    if (isEvaluator && !assignment.skipsLocal()) {
      learner.trainModel(client.getReference().model, clientConfig);
      localLoss = learner.evaluateTrainedModel();
      // A diverged local model is no candidate, and must not stop the rounds.
      if (learner.isTrainedModelFinite()
          && recordLoss(ModelSource.LOCAL, localLoss)
          && !(lowestLoss <= localLoss)) {
        // The fine-tuned model is preferred to an equal local one.
        lowestLoss = Math.nextUp(localLoss);
        decision.setPersonalModel(ModelSource.LOCAL, "", learner);
      }
    }
    Model start = learner.captureLoadedModel(assignment.trainingModel);
    int exampleCount = learner.trainModel(assignment.trainingModel, clientConfig);
    double servedLoss = losses.getOrDefault(ModelSource.SERVED, Double.NaN);
    Update.Body body =
        new Update(null, learner.exportParameters(), exampleCount, servedLoss, localLoss)
            .encodeBody(assignment, start, client.selectEncoding(assignment.getTask()));
    double loss = isEvaluator ? learner.evaluateTrainedModel() : Double.NaN;
    if (recordLoss(ModelSource.FINE_TUNED, loss) && !(lowestLoss <= loss)) {
      decision.setPersonalModel(ModelSource.FINE_TUNED, assignment.headers.headEntry(), learner);
    }
    return body;
  }

  /** Records loss if it is finite, and reports whether it is. */
  private boolean recordLoss(ModelSource source, double loss) {
    if (Double.isFinite(loss)) {
      losses.put(source, loss);
    }
    return Double.isFinite(loss);
  }

  private Optional<Exception> reportMetrics(Task task) {
    try {
      boolean isMeasured = !metricsTicket.isEmpty() && !task.metrics().isEmpty();
      return reportOutcome(
          "metrics", isMeasured ? Metric.encodeMetrics(learner.computeMetrics()) : "{}");
    } catch (RuntimeException failure) {
      reportOutcome("metrics", "{}");
      return Optional.of(failure);
    }
  }

  /** Makes one attempt to report a JSON value, and returns a refusal of that value. */
  private Optional<Exception> reportOutcome(String field, String value) {
    try {
      if (!metricsTicket.isEmpty()) {
        client.sendMetricsReport(
            "{\"ticket\":" + Json.quoteString(metricsTicket) + ",\"" + field + "\":" + value + "}");
      }
    } catch (IOException | RuntimeException failure) {
      Client.LOGGER.info("omitting the metrics report: " + failure);
      if (failure instanceof RefusedException refusal
          && (refusal.getStatus() == 413 || refusal.getStatus() == 422)) {
        return Optional.of(refusal);
      }
    }
    return Optional.empty();
  }
}
