package acfl;

import java.util.Map;
import java.util.Optional;

/**
 * The outcome of {@link Client#runRound}.
 *
 * @param receipt empty if the device has no data, or the round skipped its upload because of {@link
 *     Assignment#getNextUploadDelay}
 * @param losses the held-out loss of each model; empty without held-out data
 * @param bestSource the model that the learner now holds: the one with the lowest held-out loss, or
 *     the served one
 */
public record RoundResult(
    Assignment assignment,
    Optional<Receipt> receipt,
    Map<ModelSource, Double> losses,
    ModelSource bestSource) {

  /** The models of a round. */
  public enum ModelSource {
    /** The model that the check-in returned. */
    SERVED,
    /** The model after training on this device. */
    FINE_TUNED,
    /** The initial model after training on this device. */
    LOCAL
  }
}
