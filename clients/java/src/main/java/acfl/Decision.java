package acfl;

import acfl.DeploymentStore.Deployment;
import acfl.RoundResult.ModelSource;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;

/** The candidates of one round, and the one that the device rule selects. */
final class Decision {
  /** Returns a model's loss on all of the device's data, and does not modify the model. */
  interface LossFunction {
    double computeLoss(Map<String, float[]> parameters) throws IOException;
  }

  private record Candidate(Map<String, float[]> parameters, String entry) {}

  private final LossFunction lossFunction;
  private final Map<ModelSource, Candidate> candidates = new EnumMap<>(ModelSource.class);
  private final Map<ModelSource, Double> losses = new EnumMap<>(ModelSource.class);
  private final double incumbentExcess;
  private DeviceRule selection;
  private String reason;

  /** incumbent may be null. */
  Decision(
      LossFunction lossFunction, Assignment assignment, Deployment incumbent, Reference reference)
      throws IOException {
    this.lossFunction = lossFunction;
    incumbentExcess = incumbent == null ? 1 : incumbent.excess();
    addCandidate(ModelSource.SERVED, assignment.parameters, assignment.headers.entry());
    if (assignment.headParameters != null) {
      addCandidate(ModelSource.HEAD, assignment.headParameters, assignment.headers.headEntry());
    }
    if (incumbent != null) {
      addCandidate(ModelSource.INCUMBENT, incumbent.parameters(), incumbent.entry());
    }
    addCandidate(ModelSource.INITIAL, reference.copyParameters(), "0");
  }

  /** Evaluates parameters, unless an equal model was, and applies the rule again. */
  void addCandidate(ModelSource source, Map<String, float[]> parameters, String entry)
      throws IOException {
    Double loss = null;
    for (Map.Entry<ModelSource, Candidate> other : candidates.entrySet()) {
      if (hasEqualValues(other.getValue().parameters, parameters)) {
        loss = losses.get(other.getKey());
      }
    }
    losses.put(source, loss != null ? loss : lossFunction.computeLoss(parameters));
    candidates.put(source, new Candidate(parameters, entry));
    selection = DeviceRule.selectModel(losses, incumbentExcess);
    reason =
        Double.isFinite(losses.get(getSource()))
            ? getSource() + " is the preferred model within 1% of the lowest loss of " + losses
            : "no model has a finite loss on the device's data, so the offer is not checked";
  }

  /**
   * Stores the selected model. If that fails it selects the incumbent or the initial model, because
   * the next round could not compare with a model that a restart loses.
   */
  void saveSelection(DeploymentStore store, Task task) {
    try {
      String entry = candidates.get(getSource()).entry;
      if (getSource() != ModelSource.INCUMBENT) {
        store.saveDeployment(task, new Deployment(getParameters(), entry, selection.excess()));
      }
    } catch (UncheckedIOException error) {
      reason = getSource() + " could not be stored: " + error.getMessage();
      losses.keySet().retainAll(Arrays.asList(ModelSource.INCUMBENT, ModelSource.INITIAL));
      boolean keepsIncumbent =
          losses.containsKey(ModelSource.INCUMBENT)
              && DeviceRule.selectModel(losses, incumbentExcess).source() != ModelSource.INITIAL;
      selection = new DeviceRule(keepsIncumbent ? ModelSource.INCUMBENT : ModelSource.INITIAL, 1);
      if (!keepsIncumbent) {
        store.deleteDeployment();
      }
    }
  }

  ModelSource getSource() {
    return selection.source();
  }

  Map<String, float[]> getParameters() {
    return candidates.get(getSource()).parameters;
  }

  String getReason() {
    return reason;
  }

  private static boolean hasEqualValues(Map<String, float[]> first, Map<String, float[]> second) {
    return first.keySet().stream()
        .allMatch(name -> Arrays.equals(first.get(name), second.get(name)));
  }
}
