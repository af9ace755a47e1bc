package acfl;

import acfl.DeploymentStore.Deployment;
import acfl.RoundResult.ModelSource;
import java.io.IOException;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;

/** The candidates of one round, and the one that the device rule selects. */
final class Decision {
  /** Returns a model's loss on all of the device's data. */
  interface LossFunction {
    double computeLoss(Model model) throws IOException;
  }

  private record Candidate(Model model, String entry) {}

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
    addCandidate(ModelSource.INITIAL, reference.model, "0");
    addCandidate(ModelSource.SERVED, assignment.model, assignment.headers.entry());
    if (incumbent != null) {
      addCandidate(ModelSource.INCUMBENT, incumbent.model(), incumbent.entry());
    }
    if (assignment.headModel != null) {
      addCandidate(ModelSource.HEAD, assignment.headModel, assignment.headers.headEntry());
    }
    applyRule();
    boolean hasData = assignment.signature != null || Double.isFinite(losses.get(getSource()));
    if (!hasData && assignment.getTask().needsLocalStatistics()) {
      selection = new DeviceRule(incumbent == null ? ModelSource.INITIAL : ModelSource.INCUMBENT, incumbentExcess);
      reason = "the offer needs running statistics from the device's data, and the device has none";
    }
  }

  /** Replaces any earlier personal model by the one that learner has trained. */
  void setPersonalModel(ModelSource source, String entry, RoundLearner learner) throws IOException {
    losses.remove(ModelSource.LOCAL);
    losses.put(source, learner.computeTrainedLoss());
    applyRule();
    if (getSource() == source) {
      candidates.put(source, new Candidate(learner.captureTrainedModel(), entry));
    }
  }

  /** Evaluates model, unless an equal one was. */
  private void addCandidate(ModelSource source, Model model, String entry) throws IOException {
    for (Candidate other : candidates.values()) {
      // The cluster names a head only if it differs from the offer.
      if ((model.isStored() || other.model.isStored()) && other.model.hasEqualValues(model)) {
        model = other.model;
        break;
      }
    }
    losses.put(source, lossFunction.computeLoss(model));
    candidates.put(source, new Candidate(model, entry));
  }

  private void applyRule() {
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
  void saveSelection(DeploymentStore store, Task task, boolean isTaskStored) {
    try {
      Candidate selected = candidates.get(getSource());
      boolean isStored =
          selected.equals(candidates.get(ModelSource.INCUMBENT))
              && selection.excess() == incumbentExcess;
      if (getSource() != ModelSource.INCUMBENT && !isStored) {
        if (!isTaskStored) {
          throw new LocalException(new IOException("the task's files could not be stored"));
        }
        store.saveDeployment(task, new Deployment(getModel(), selected.entry, selection.excess()));
      }
    } catch (LocalException error) {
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

  Model getModel() {
    return candidates.get(getSource()).model;
  }

  String getReason() {
    return reason;
  }
}
