package acfl;

import java.util.Map;
import java.util.Optional;

/**
 * The outcome of {@link Client#runRound}.
 *
 * @param receipt empty if the device has no data, or the round skipped its upload because of {@link
 *     Assignment#getNextUploadDelay}
 * @param losses the held-out loss of the served, the fine-tuned and the local model; empty without
 *     held-out data
 * @param bestSource the model to deploy, which the learner now holds
 * @param reason explains bestSource in one sentence, whose wording can change between releases
 */
public record RoundResult(
    Assignment assignment,
    Optional<Receipt> receipt,
    Map<ModelSource, Double> losses,
    ModelSource bestSource,
    String reason) {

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
