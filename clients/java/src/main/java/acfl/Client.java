package acfl;

import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.logging.Logger;
import java.util.stream.Stream;

/**
 * One device's identity and durable state. It owns the sequence numbers, the outbox, retries,
 * failover and the version floor.
 *
 * <p>Calls block and run one at a time. Interrupting the thread ends a call with an IOException. A
 * call that uses the network throws {@link RefusedException} or {@link UnavailableException}. Any
 * other IOException comes from local storage or the token source.
 */
public final class Client implements Closeable {
  static final Logger LOGGER = Logger.getLogger("acfl");

  private static final int MAX_CLIENT_ID_BYTES = 128;
  private static final int MIN_PACKED_PARAMETER_COUNT = 500_000;
  // The number of check-ins of one call that can receive a training URL.
  private static final int MAX_OFFER_COUNT = 2;

  private interface Call<T> {
    T runCall() throws IOException;
  }

  private final String clientPath;
  private final Encoding configuredEncoding;
  private final Map<String, String> checkInHeaders;
  private final Sender sender;
  private final StateDirectory directory;
  private final TaskCache taskCache;
  private final Outbox outbox;
  private final VersionFloor versionFloor;
  private final DeploymentStore deployments;
  private final Schedule schedule;
  // Null before the first ask, and after one that failed.
  private AskReply lastAsk;
  private int callDepth;

  /**
   * Locks stateDirectory, which is created if it is absent. It does not use the network.
   *
   * @param clientId the device's identifier, which is the subject of its token
   */
  public Client(String clientId, Path stateDirectory, Options options) throws IOException {
    clientPath = formatClientPath(clientId);
    configuredEncoding = options.encoding;
    checkInHeaders = options.buildHeaders();
    sender = new Sender(options);
    directory = new StateDirectory(stateDirectory);
    taskCache = new TaskCache(directory, sender, options);
    outbox = new Outbox(directory, sender, clientId, clientPath, options.taskPath);
    versionFloor = new VersionFloor(directory);
    deployments = new DeploymentStore(directory);
    schedule = new Schedule(directory, options);
  }

  /** Returns the tasks that a device may train for. It ignores the task of options. */
  public static List<ClientTask> listTasks(String clientId, Options options) throws IOException {
    String path = formatClientPath(clientId) + "/tasks";
    var sender = new Sender(options, "");
    try {
      return sender.sendRequest(new Request("GET", path, options.buildHeaders(), null), ClientTask::parseList);
    } finally {
      sender.closeConnections();
    }
  }

  /**
   * Asks, trains and uploads one update unless it is deferred, and leaves the model to deploy in
   * learner. By {@link Learner#computeLoss} it is no worse than the initial model, and at most 1%
   * worse than the previous round's.
   *
   * <p>If the outbox holds the update of an interrupted round, that update is this round's upload.
   * After an exception learner holds the model of {@link Learner#exportFrozenTensors}, or the
   * initial model if a rollback has withdrawn the deployed one.
   */
  public RoundResult runRound(Learner learner) throws IOException {
    return runExclusively(
        () -> {
          try (var snapshots = new Snapshots(directory)) {
            var roundLearner = new RoundLearner(learner, snapshots);
            return new Round(this, deployments, schedule, roundLearner).runSteps();
          }
        });
  }

  /**
   * Asks whether the device may train now, before it computes a signature. The following check-ins
   * use the invitation. It first resends a pending upload. While the cluster has asked for no
   * requests, it returns a deferral without sending one.
   */
  public Answer askToTrain() throws IOException {
    return runExclusively(
        () -> {
          Answer suspension = findSuspension();
          if (suspension != null) {
            return suspension;
          }
          resumeInterruptedUpload();
          try {
            return sendAsk("", false).answer();
          } catch (RefusedException refusal) {
            return Optional.ofNullable(Answer.convertRefusal(refusal, 0))
                .orElseThrow(() -> refusal);
          }
        });
  }

  /**
   * Returns a new copy of the trainable tensors that the last round deployed, or else those of the
   * initial model. They belong to getReference, and need the network only if that does.
   */
  public Map<String, float[]> getDeployedModel() throws IOException {
    return runExclusively(
        () -> {
          DeploymentStore.Deployment deployment = deployments.loadDeployment(taskCache.getTask());
          return (deployment == null ? getReference().model : deployment.model()).copyParameters();
        });
  }

  /** Returns the task, with the clientConfig of the latest check-in. */
  public Task getTask() throws IOException {
    return runExclusively(taskCache::getTask);
  }

  /** Returns the reference, which is downloaded once for each task. */
  public Reference getReference() throws IOException {
    return runExclusively(taskCache::getReference);
  }

  /** Returns the task's ONNX graph for a {@link GraphRunner}. It is downloaded once. */
  public byte[] getGraph() throws IOException {
    return runExclusively(taskCache::getGraph);
  }

  /**
   * Returns the served model that suits signature best. After the refusal "task_mismatch",
   * getReference returns the new task's reference, from which to compute a new signature.
   *
   * @param signature null if the device has no data, which gets a default model and cannot upload
   */
  public Assignment checkIn(float[] signature) throws IOException {
    return checkIn(signature, null);
  }

  /**
   * Checks in, and reports the losses of the models in the cluster's release check if it asks for
   * them. Train from the result's copyTrainingParameters.
   *
   * @param evaluator returns a model's mean held-out loss, on the same examples in every call, or
   *     NaN if the device has none. It owns its argument. If it is null, nothing is reported.
   */
  public Assignment checkIn(float[] signature, ToDoubleFunction<Map<String, float[]>> evaluator)
      throws IOException {
    // Without a deferral, an absent signature means that the device has no data.
    boolean isEvaluator =
        evaluator != null
            && (signature != null || runExclusively(() -> lastAsk != null && lastAsk.isDeferred()));
    Decision.LossFunction function = model -> evaluator.applyAsDouble(model.copyParameters());
    return checkIn(signature, isEvaluator ? function : null, false, "");
  }

  /** incumbentEntry is empty if the deployed model is of no entry. */
  Assignment checkIn(
      float[] signature, Decision.LossFunction evaluator, boolean isDeciding, String incumbentEntry)
      throws IOException {
    float[] signatureCopy = signature == null ? null : signature.clone();
    return runCheckIn(
        () -> {
          directory.releaseUnusedMappings();
          taskCache.verifyReference();
          Encoding encoding = selectEncoding(taskCache.getTask());
          // After an expired training URL the next check-in names the served model in Acfl-Have, so
          // it is fast unless that model was replaced too. One without an offer has no such URL.
          for (int index = 0; ; index++) {
            boolean hasOffer = index < MAX_OFFER_COUNT;
            Map<String, String> headers = buildCheckInHeaders(incumbentEntry);
            if (signature != null && lastAsk != null && !lastAsk.invitation().isEmpty()) {
              headers.put("Acfl-Invitation", lastAsk.invitation());
            }
            Optional<Assignment> assignment =
                new CheckIn(directory, sender, taskCache, versionFloor, encoding, headers)
                    .requestAssignment(
                        clientPath,
                        signatureCopy,
                        hasOffer ? evaluator : null,
                        hasOffer && isDeciding);
            if (assignment.isPresent()) {
              return assignment.get();
            }
          }
        });
  }

  /**
   * Stores update in the outbox, then sends it. The cluster applies it exactly once. After an
   * exception or a crash, call resumeUpload, and never uploadUpdate with the same update. After a
   * late upload the cluster may ask for another report, which calls the check-in's evaluator.
   */
  public Receipt uploadUpdate(Assignment assignment, Update update) throws IOException {
    Encoding encoding = selectEncoding(assignment.getTask());
    return uploadBody(assignment, update.encodeBody(assignment, encoding));
  }

  Receipt uploadBody(Assignment assignment, Update.Body body) throws IOException {
    Outbox.Acknowledgment acknowledgment =
        runExclusively(
            () -> outbox.uploadBody(assignment.headers, body.exampleCount(), body.bytes()));
    if (acknowledgment.isEvaluationRequested() && assignment.evaluator != null) {
      try {
        checkIn(assignment.signature, assignment.evaluator, false, "");
      } catch (IOException | RuntimeException failure) {
        // The update is acknowledged, so no failure may hide its receipt. An interrupt stays set.
        LOGGER.warning("omitting the evaluation after an upload: " + failure);
      }
    }
    return acknowledgment.receipt();
  }

  /** Reports whether the outbox holds an update that is neither acknowledged nor refused. */
  public boolean hasPendingUpload() throws IOException {
    return runExclusively(outbox::hasUpdate);
  }

  /** Resends the update in the outbox unchanged. The result is empty if the outbox is. */
  public Optional<Receipt> resumeUpload() throws IOException {
    return runExclusively(outbox::resumeUpload);
  }

  /** Releases the state directory. */
  @Override
  public synchronized void close() throws IOException {
    directory.close();
  }

  /** Returns the deferral during which no request may be sent, or null. */
  Answer findSuspension() {
    long seconds = schedule.getSuspensionSeconds();
    return seconds > 0 ? Answer.createDeferral(0, "capacity", seconds) : null;
  }

  /** Is resumeUpload, except that a final refusal is only logged. */
  Optional<Receipt> resumeInterruptedUpload() throws IOException {
    try {
      return resumeUpload();
    } catch (RefusedException refusal) {
      if (hasPendingUpload()) {
        throw refusal;
      }
      LOGGER.warning("the update of an interrupted round was refused: " + refusal);
      return Optional.empty();
    }
  }

  /** Makes one attempt for each endpoint if isSinglePass. */
  AskReply sendAsk(String incumbentEntry, boolean isSinglePass) throws IOException {
    lastAsk = null;
    Map<String, String> headers = buildCheckInHeaders(incumbentEntry);
    Stream.of("Acfl-Ask", "Acfl-Decide", "Acfl-Evaluate").forEach(name -> headers.put(name, "1"));
    var request = new Request("POST", clientPath + "/checkins", headers, new byte[0]);
    Sender askSender = isSinglePass ? sender.limitAttempts(sender.countEndpoints()) : sender;
    lastAsk = runCheckIn(() -> askSender.sendRequest(request, AskReply::parseReply));
    if (lastAsk.retryAfterSeconds() > 0) {
      schedule.suspendRequests(lastAsk.retryAfterSeconds());
    }
    return lastAsk;
  }

  void sendMetricsReport(String json) throws IOException {
    var request = Request.createJsonPost(clientPath + "/metrics", json);
    runExclusively(() -> sender.limitAttempts(1).sendRequest(request, Exchange::getStatus));
  }

  long loadVersionFloor() throws IOException {
    return versionFloor.loadValue(getTask().id()).version();
  }

  boolean isTaskStored() {
    return taskCache.isStored();
  }

  boolean refreshTask() throws IOException {
    return runExclusively(taskCache::refreshTask);
  }

  Encoding selectEncoding(Task task) {
    if (configuredEncoding != null) {
      return configuredEncoding;
    }
    return task.countParameters() >= MIN_PACKED_PARAMETER_COUNT ? Encoding.PACKED : Encoding.I8;
  }

  private static String formatClientPath(String clientId) {
    Arguments.checkArgument(
        !clientId.matches("\\.{0,2}")
            && clientId.getBytes(StandardCharsets.UTF_8).length <= MAX_CLIENT_ID_BYTES,
        "clientId \"%.200s\" must have 1 to %d bytes, and must not be \".\" or \"..\"",
        clientId, MAX_CLIENT_ID_BYTES);
    return "/v1/clients/" + Request.escapeComponent(clientId);
  }

  private Map<String, String> buildCheckInHeaders(String incumbentEntry) throws IOException {
    Map<String, String> headers = new HashMap<>(checkInHeaders);
    headers.put("Acfl-Task", getTask().id());
    headers.put("Acfl-Incumbent", incumbentEntry);
    headers.put("Acfl-Received", versionFloor.loadValue(getTask().id()).receivedToken());
    headers.values().removeIf(String::isEmpty);
    return headers;
  }

  /** Stores what the refusal of a check-in states. */
  private <T> T runCheckIn(Call<T> call) throws IOException {
    return runExclusively(
        () -> {
          try {
            return call.runCall();
          } catch (RefusedException refusal) {
            if (refusal.getCode().equals(Problem.TASK_MISMATCH)) {
              taskCache.invalidateTask();
            } else if (Answer.convertRefusal(refusal, 0) != null) {
              schedule.suspendRequests(refusal.getNextUploadDelay().getSeconds());
            }
            throw refusal;
          }
        });
  }

  /** The requests of an outermost call share their connections, which no node should hold idle after it. */
  private synchronized <T> T runExclusively(Call<T> call) throws IOException {
    callDepth++;
    try {
      return call.runCall();
    } catch (LocalException localFailure) {
      throw localFailure.getCause();
    } finally {
      if (--callDepth == 0) {
        sender.closeConnections();
      }
    }
  }
}
