package acfl;

import java.util.Map;
import java.util.Optional;

/**
 * The outcome of {@link Client#runRound}.
 *
 * @param assignment has the deployed model if a deferred round has requested none
 * @param receipt empty if the device has no data, or {@link Assignment#getDeferral} is present
 * @param losses the held-out losses of those of the served, the fine-tuned and the local model that
 *     the round had; empty without held-out data
 * @param bestSource the model to deploy, which the learner now holds
 * @param reason explains bestSource in one sentence, whose wording can change between releases
 * @param metricsError the failure of {@link Learner#computeMetrics}, or the refusal of its result
 */
public record RoundResult(
    Assignment assignment,
    Optional<Receipt> receipt,
    Map<ModelSource, Double> losses,
    ModelSource bestSource,
    String reason,
    Optional<Exception> metricsError) {

  /** Creates a result without a metrics error. */
  public RoundResult(
      Assignment assignment,
      Optional<Receipt> receipt,
      Map<ModelSource, Double> losses,
      ModelSource bestSource,
      String reason) {
    this(assignment, receipt, losses, bestSource, reason, Optional.empty());
  }

  /** The models of a round. */
  public enum ModelSource {
    /** The model that the check-in returned. */
    SERVED,
    /** The model after training on this device. */
    FINE_TUNED,
    /** The initial model after training on this device. */
    LOCAL,
    /** The newest model of the device's group, which the check-in did not return. */
    HEAD,
    /** The model of the previous round. */
    INCUMBENT,
    /** The task's initial model. */
    INITIAL
  }
}
