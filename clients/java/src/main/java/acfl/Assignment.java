package acfl;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/** The immutable result of a check-in: a group's model, and the permission to upload an update. */
public final class Assignment {
  /** The reply's headers. An absent string is empty. headEntry defaults to entry. */
  record Headers(
      Answer answer,
      long version,
      String ticket,
      long lastSequence,
      long settingsVersion,
      String entry,
      String headEntry,
      String receivedToken,
      String metricsTicket,
      boolean isIncumbentWithdrawn,
      boolean skipsLocal) {
    static Headers parseReply(Exchange reply) throws InvalidDataException {
      String entry = reply.getOpaqueHeader("Acfl-Entry", 64);
      entry = entry.isEmpty() ? inferEntry(reply) : entry;
      String headEntry = reply.getOpaqueHeader("Acfl-Head-Entry", 64);
      return new Headers(
          Answer.parseReply(reply),
          reply.parseIntegerHeader("Acfl-Version"),
          reply.getHeader("Acfl-Ticket"),
          reply.parseIntegerHeader("Acfl-Last-Sequence"),
          reply.parseIntegerHeader("Acfl-Settings-Version"),
          entry,
          headEntry.isEmpty() ? entry : headEntry,
          reply.getOpaqueHeader("Acfl-Received", 1024),
          reply.getOpaqueHeader("Acfl-Metrics-Ticket", 128),
          reply.getHeader("Acfl-Withdrawn").equals("1"),
          reply.getHeader("Acfl-Skip-Local").equals("1"));
    }

    /** Names the offer of a node of release 0.3, so that a rollback after its upgrade withdraws it. */
    private static String inferEntry(Exchange reply) throws InvalidDataException {
      long group = reply.parseIntegerHeader(reply.getHeader("Acfl-Model-Group").isEmpty() ? "Acfl-Group" : "Acfl-Model-Group");
      long version = reply.parseIntegerHeader(reply.getHeader("Acfl-Model-Version").isEmpty() ? "Acfl-Version" : "Acfl-Model-Version");
      return group == 0 ? "0" : group + "." + version + ".0";
    }

    static Headers createWithoutReply(Answer answer, long version) {
      return new Headers(answer, version, "", 0, 0, "", "", "", "", false, true);
    }
  }

  final Headers headers;
  final Model model;
  final Model trainingModel;
  // Null if the check-in had none.
  final float[] signature;
  private final Task task;
  // That of headers, or the deferral of the round's ask.
  Answer answer;
  // The head of the group. Null if that is the served model, or was not downloaded.
  Model headModel;
  // The task's initial model. Null if the round has made no check-in.
  Model initialModel;
  // Returns a held-out loss. It is the argument of the check-in, or null.
  Decision.LossFunction evaluator;

  Assignment(Headers headers, Model model, Model trainingModel, float[] signature, Task task) {
    this.headers = headers;
    this.model = model;
    this.trainingModel = trainingModel;
    this.signature = signature;
    this.task = task;
    answer = headers.answer;
  }

  /** Returns the ID of the group that serves this client. */
  public long getGroup() {
    return headers.answer.group();
  }

  /** Returns the model's version, which never falls from one check-in to the next. */
  public long getVersion() {
    return headers.version;
  }

  /** Returns the reason if the device should neither train nor upload. */
  public Optional<String> getDeferral() {
    return answer.deferral();
  }

  /** Returns the time until the next round after a deferral, and otherwise zero. */
  public Duration getNextUploadDelay() {
    return answer.nextUploadDelay();
  }

  /** Reports whether the cluster needs no {@link Update#localLoss} of this round. */
  public boolean skipsLocal() {
    return headers.skipsLocal;
  }

  /** Returns the task, with the clientConfig that was current at the check-in. */
  public Task getTask() {
    return task;
  }

  /** Returns a new copy of the served model's trainable tensors, which the cluster offers. */
  public Map<String, float[]> copyParameters() {
    return model.copyParameters();
  }

  /**
   * Returns a new copy of the model to train from, which may be trained in place. After a check-in
   * with an evaluator it can be an unchecked candidate, so never deploy it.
   */
  public Map<String, float[]> copyTrainingParameters() {
    return trainingModel.copyParameters();
  }
}
