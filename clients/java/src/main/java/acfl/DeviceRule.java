package acfl;

import acfl.RoundResult.ModelSource;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The device rule of docs/api.md.
 *
 * @param excess the ratio of the loss of source to the lowest loss that the device has deployed
 */
record DeviceRule(ModelSource source, double excess) {
  private static final double MAX_LOSS_RATIO = 1.01;
  private static final double MIN_HEAD_RATIO = 1.05;
  private static final List<ModelSource> SOURCES_BY_PREFERENCE =
      Arrays.asList(
          ModelSource.FINE_TUNED, ModelSource.LOCAL, ModelSource.SERVED, ModelSource.HEAD,
          ModelSource.INCUMBENT, ModelSource.INITIAL);

  /** allLosses are on all of the device's data. incumbentExcess is stored with the incumbent. */
  static DeviceRule selectModel(Map<ModelSource, Double> allLosses, double incumbentExcess) {
    Map<ModelSource, Double> losses = new HashMap<>(allLosses);
    double headLoss = losses.getOrDefault(ModelSource.HEAD, Double.NaN);
    for (ModelSource rival : Arrays.asList(ModelSource.SERVED, ModelSource.INITIAL)) {
      double loss = losses.getOrDefault(rival, Double.NaN);
      if (Double.isFinite(loss) && computeLossRatio(loss, headLoss) < MIN_HEAD_RATIO) {
        losses.remove(ModelSource.HEAD);
      }
    }
    double lowestLoss =
        losses.values().stream().filter(Double::isFinite).min(Double::compare).orElse(Double.NaN);
    double incumbentLoss = losses.getOrDefault(ModelSource.INCUMBENT, Double.NaN);
    double initialLoss = losses.getOrDefault(ModelSource.INITIAL, Double.NaN);
    double boundedExcess = Math.min(Math.max(1, incumbentExcess), MAX_LOSS_RATIO);
    for (ModelSource source : SOURCES_BY_PREFERENCE) {
      double loss = losses.getOrDefault(source, Double.NaN);
      double excess =
          Double.isFinite(incumbentLoss)
              ? Math.max(1, boundedExcess * computeLossRatio(loss, incumbentLoss))
              : 1;
      if (Double.isFinite(loss)
          && (loss <= initialLoss || !Double.isFinite(initialLoss))
          && computeLossRatio(loss, lowestLoss) <= MAX_LOSS_RATIO
          && excess <= MAX_LOSS_RATIO) {
        return new DeviceRule(source, excess);
      }
    }
    return new DeviceRule(ModelSource.SERVED, 1);
  }

  /** The result exceeds 1 if loss is worse than base, for losses of any sign. */
  private static double computeLossRatio(double loss, double base) {
    if (loss > 0 && base > 0) {
      return loss / base;
    }
    if (loss < 0 && base < 0) {
      return base / loss;
    }
    return loss > base ? Double.POSITIVE_INFINITY : loss < base ? 0 : 1;
  }
}
