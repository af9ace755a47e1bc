package acfl;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** One check-in: its request, the version floor, its downloads and its report of losses. */
final class CheckIn {
  /** Each list has at most one element. evaluation is null if no report is requested. */
  private record Reply(
      Assignment assignment,
      List<String> trainingPaths,
      List<String> headPaths,
      EvaluationRequest evaluation) {}

  private final Map<String, String> commonHeaders;
  private final Sender sender;
  private final TaskCache taskCache;
  private final Task task;
  private final Model initialModel;
  private final ModelDecoder decoder;
  // Holds the last model's body under its ETag.
  private final StoredFile modelFile;
  private final StoredFile.Content lastModel;
  private final DeploymentStore deployments;
  private final VersionFloor floorStore;
  private final VersionFloor.Value floor;

  CheckIn(
      StateDirectory directory,
      Sender sender,
      TaskCache taskCache,
      VersionFloor floorStore,
      Encoding encoding,
      Map<String, String> commonHeaders)
      throws IOException {
    this.commonHeaders = commonHeaders;
    this.sender = sender;
    this.taskCache = taskCache;
    task = taskCache.getTask();
    initialModel = taskCache.getReference().model;
    decoder = new ModelDecoder(directory, sender, task, taskCache.getReference(), encoding);
    modelFile = directory.getFile("model");
    lastModel = modelFile.readCachedContent();
    deployments = new DeploymentStore(directory);
    this.floorStore = floorStore;
    floor = floorStore.loadValue(task.id());
  }

  /**
   * Returns nothing if the URL of the training model expired during the download of the served
   * model. signature and evaluator may be null.
   */
  Optional<Assignment> requestAssignment(
      String clientPath,
      float[] signature,
      Decision.LossFunction evaluator,
      boolean isDeciding)
      throws IOException {
    Map<String, String> headers = new HashMap<>(commonHeaders);
    headers.put("Acfl-Encoding", decoder.encoding().name().toLowerCase(Locale.ROOT));
    headers.put("Acfl-Frozen", "omit");
    if (lastModel != null) {
      headers.put("Acfl-Have", lastModel.key());
    }
    if (evaluator != null) {
      headers.put("Acfl-Evaluate", "1");
    }
    if (isDeciding) {
      headers.put("Acfl-Decide", "1");
    }
    boolean hasOffer = evaluator != null || isDeciding;
    var request = new Request("POST", clientPath + "/checkins", headers, encodeBody(signature));
    Reply reply = sender.sendRequest(request, exchange -> readReply(exchange, signature, hasOffer));
    if (reply == null) {
      return Optional.empty();
    }
    Assignment assignment = reply.assignment;
    assignment.evaluator = evaluator;
    assignment.initialModel = initialModel;
    String token = assignment.headers.receivedToken();
    var nextFloor =
        new VersionFloor.Value(
            task.id(), assignment.getVersion(), token.isEmpty() ? floor.receivedToken() : token);
    if (!nextFloor.equals(floor)) {
      floorStore.saveValue(nextFloor);
    }
    if (isDeciding && !reply.headPaths.isEmpty()) {
      downloadHead(reply);
    }
    if (evaluator != null && reply.evaluation != null) {
      double servedLoss = evaluator.computeLoss(assignment.model);
      if (Double.isFinite(servedLoss)) {
        reportLosses(clientPath, reply, servedLoss);
      }
    }
    return Optional.of(assignment);
  }

  private void downloadHead(Reply reply) throws IOException {
    try {
      reply.assignment.headModel =
          reply.headPaths.equals(reply.trainingPaths)
              ? reply.assignment.trainingModel
              : decoder.downloadModel(reply.headPaths.get(0));
    } catch (RefusedException | UnavailableException failure) {
      Client.LOGGER.info("omitting the group's head from the candidates: " + failure);
    }
  }

  /** Evaluates one model at a time. A failed request only omits the report. */
  private void reportLosses(String clientPath, Reply reply, double servedLoss) throws IOException {
    try {
      List<Double> losses = new ArrayList<>();
      for (String path : reply.evaluation.modelPaths()) {
        Exchange.throwIfInterrupted();
        losses.add(
            reply.assignment.evaluator.computeLoss(
                reply.trainingPaths.contains(path)
                    ? reply.assignment.trainingModel
                    : decoder.downloadModel(path)));
      }
      reply.evaluation.sendReport(sender, clientPath, servedLoss, losses);
    } catch (RefusedException | UnavailableException failure) {
      Client.LOGGER.info("omitting the report of held-out losses: " + failure);
    }
  }

  private byte[] encodeBody(float[] signature) {
    if (signature == null) {
      return new byte[0];
    }
    task.validateValues("signature", signature, task.signatureSize());
    task.validateMagnitude("signature", signature, false);
    var builder = new TensorFileBuilder();
    builder.addSignature(signature, decoder.encoding());
    return builder.encodeBody();
  }

  /** Returns null if hasOffer is set and the URL of the training model has expired. */
  private Reply readReply(Exchange reply, float[] signature, boolean hasOffer) throws IOException {
    taskCache.verifyReplyTask(task, reply);
    var headers = Assignment.Headers.parseReply(reply);
    if (headers.version() < floor.version()) {
      throw new InvalidDataException(
          "model version %d is older than version %d, which this client has received;"
              + " delete %s if the cluster was created anew",
          headers.version(), floor.version(), floorStore.getPath());
    }
    // This precedes the downloads, which can fail.
    if (headers.isIncumbentWithdrawn() && commonHeaders.containsKey("Acfl-Incumbent")) {
      deployments.deleteDeployment();
    }
    List<String> trainingPaths = ModelDecoder.parseModelPaths(reply, "Acfl-Training-Url", 1);
    Model model = null;
    Model trainingModel;
    try {
      model = readModel(reply);
      trainingModel =
          trainingPaths.isEmpty() ? model : decoder.downloadModel(trainingPaths.get(0));
    } catch (RefusedException refusal) {
      if (!refusal.getCode().equals("model_not_found")) {
        throw refusal;
      }
      if (model != null && hasOffer) {
        return null;
      }
      // The next attempt of the check-in names a newer model.
      throw new IOException(refusal);
    }
    Task currentTask = taskCache.refreshSettings(headers.settingsVersion());
    return new Reply(
        new Assignment(headers, model, trainingModel, signature, currentTask),
        trainingPaths,
        ModelDecoder.parseModelPaths(reply, "Acfl-Head-Url", 1),
        EvaluationRequest.parseReply(reply));
  }

  private Model readModel(Exchange reply) throws IOException {
    String etag = reply.getHeader("ETag");
    if (lastModel != null && !etag.isEmpty() && lastModel.key().equals(etag)) {
      return decoder.parseModel(lastModel.body());
    }
    try (var download = decoder.createDownload(modelFile, etag)) {
      Model model = downloadModel(reply, download);
      download.tryCommitFile();
      return model;
    }
  }

  private Model downloadModel(Exchange reply, Download download) throws IOException {
    List<String> paths = ModelDecoder.parseModelPaths(reply, "Acfl-Model-Url", 1);
    if (reply.getStatus() == HttpURLConnection.HTTP_NO_CONTENT && !paths.isEmpty()) {
      return download.completeBody(sender, paths.get(0), decoder::decodeModel);
    }
    try {
      download.appendReply(reply);
    } catch (IOException failure) {
      if (paths.isEmpty()) {
        throw failure;
      }
      return download.completeBody(sender, paths.get(0), decoder::decodeModel);
    }
    return download.decodeBody(decoder::decodeModel);
  }
}
