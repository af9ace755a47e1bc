package acfl;

import acfl.RoundResult.ModelSource;
import acfl.SelectionStore.State;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;

/**
 * Selects a device's model from the output of "acfl model publish", on any static host. It needs no
 * token and no node, and sends nothing about the device's data. Calls block and run one at a time.
 */
public final class ModelSelector implements Closeable {
  // The stored model serves during an outage of the static host.
  private static final int ATTEMPTS_PER_ENDPOINT = 3;

  private final Sender sender;
  private final StateDirectory directory;
  private final SelectionStore store;
  private final FrozenTensors frozenTensors;
  private final Locale locale;
  private final String baseUrls;
  private int maxCandidateCount = 4;

  /**
   * Locks stateDirectory, which must not be that of a Client. It does not use the network.
   *
   * @param options its endpoints are the URLs of the published directory. Its locale, external
   *     tensors, socket factory and timeouts apply.
   */
  public ModelSelector(Path stateDirectory, Options options) throws IOException {
    sender = new Sender(options.copyForStaticHost()).limitAttempts(ATTEMPTS_PER_ENDPOINT * options.endpoints.size());
    locale = options.locale;
    baseUrls = String.join(",", options.endpoints);
    frozenTensors = new FrozenTensors(options.externalTensors);
    directory = new StateDirectory(stateDirectory);
    store = new SelectionStore(directory, sender);
  }

  /** Sets the number of groups whose models are tried, the locale's first. The default is 4. */
  public synchronized ModelSelector setMaxCandidateCount(int count) {
    Arguments.checkArgument(count > 0, "count is %d, expected at least 1", count);
    maxCandidateCount = count;
    return this;
  }

  /**
   * Tries the published models for the locale that are new, applies the device rule, and stores the
   * result. After an exception, getSelectedModel returns the model to use.
   *
   * @param lossFunction returns the mean loss on all of the device's data, or NaN if it has none
   */
  public synchronized PublishedModel selectModel(ToDoubleFunction<PublishedModel> lossFunction) throws IOException {
    try {
      directory.releaseUnusedMappings();
      Manifest manifest = downloadManifest();
      State stored = store.loadState();
      // The edges of a CDN lag, so an older manifest is no error.
      boolean isOlder = stored != null && stored.isNewerThan(baseUrls, manifest);
      if (stored != null && !isOlder && stored.isWithdrawnBy(manifest)) {
        store.deleteIncumbent(stored);
      }
      var selection = new Selection(isOlder ? stored.manifest() : manifest, stored, store::getBody);
      store.saveState(selection.state);
      return isOlder ? selection.getStoredModel() : selection.selectModel(lossFunction);
    } catch (LocalException localFailure) {
      throw localFailure.getCause();
    } finally {
      sender.closeConnections();
      deleteUnusedFiles();
    }
  }

  /** Returns the stored model without a request. It is empty before the first selection. */
  public synchronized Optional<PublishedModel> getSelectedModel() throws IOException {
    try {
      State stored = store.loadState();
      return stored == null
          ? Optional.empty()
          : Optional.of(new Selection(stored.manifest(), stored, this::requireStoredBody).getStoredModel());
    } catch (LocalException localFailure) {
      throw localFailure.getCause();
    }
  }

  /** Releases the state directory. */
  @Override
  public synchronized void close() throws IOException {
    directory.close();
  }

  private Manifest downloadManifest() throws IOException {
    return sender.sendRequest(
        new Request("GET", "/manifest.json", Collections.singletonMap("Cache-Control", "no-cache"), null),
        reply -> {
          var body = new ByteArrayOutputStream();
          reply.copyBody(Manifest.MAX_BYTES, (chunk, length) -> body.write(chunk, 0, length));
          return new Manifest(ByteBuffer.wrap(body.toByteArray()));
        });
  }

  private ByteBuffer requireStoredBody(Manifest.File file) throws IOException {
    ByteBuffer body = store.findBody(file);
    if (body == null) {
      throw new IOException("the stored file " + file.sha256() + " is absent or damaged; call selectModel");
    }
    return body;
  }

  private void deleteUnusedFiles() {
    try {
      store.deleteUnusedFiles();
    } catch (IOException | LocalException error) {
      Client.LOGGER.warning("leaving unused downloads: " + error);
    }
  }

  private interface BodySource {
    ByteBuffer getBody(Manifest.File file) throws IOException;
  }

  /** The models of one manifest. */
  private final class Selection {
    private final Manifest manifest;
    private final Map<String, Tensor> frozen;
    private final ByteBuffer initialBody;
    // The stored state, without an incumbent that is of another task, withdrawn or damaged.
    private final State state;

    /** stored may be null. */
    Selection(Manifest manifest, State stored, BodySource source) throws IOException {
      this.manifest = manifest;
      frozenTensors.verifyExternalTensors(manifest.task);
      frozen = frozenTensors.collectTensors(manifest.task, manifest.frozen == null ? null : source.getBody(manifest.frozen));
      initialBody = source.getBody(manifest.initial);
      Manifest.Group incumbent = stored == null ? null : stored.incumbent();
      boolean isValid =
          stored != null
              && stored.manifest().task.id().equals(manifest.task.id())
              && !stored.isWithdrawnBy(manifest)
              && (incumbent == null || store.findBody(incumbent.model()) != null);
      String urls = stored != null && Arrays.equals(manifest.body, stored.manifest().body) ? stored.baseUrls() : baseUrls;
      state = isValid ? new State(urls, manifest, incumbent, stored.excess(), stored.tried()) : State.createInitial(urls, manifest);
    }

    PublishedModel getStoredModel() throws IOException {
      return decodeModel(state.incumbent(), ModelSource.INCUMBENT);
    }

    PublishedModel selectModel(ToDoubleFunction<PublishedModel> lossFunction) throws IOException {
      Manifest.Group incumbent = state.incumbent();
      long ownId = incumbent == null ? 0 : manifest.findSuccessor(incumbent.id());
      Manifest.Candidates candidates = manifest.listCandidates(locale, maxCandidateCount, ownId, state.tried());
      if (candidates.groups().stream().allMatch(this::isTried)) {
        return getStoredModel();
      }
      Map<ModelSource, Double> losses = new EnumMap<>(ModelSource.class);
      losses.put(ModelSource.INITIAL, computeLoss(lossFunction, null, ModelSource.INITIAL));
      double incumbentLoss = incumbent == null ? Double.NaN : computeLoss(lossFunction, incumbent, ModelSource.INCUMBENT);
      losses.put(ModelSource.INCUMBENT, incumbentLoss);
      if (losses.values().stream().noneMatch(Double::isFinite)) {
        return selectWithoutLoss(candidates.groups().get(0));
      }
      Manifest.Group offer = null;
      for (Manifest.Group group : candidates.groups()) {
        if (!isIncumbent(group) && !isTried(group)) {
          double loss = computeLoss(lossFunction, group, ModelSource.SERVED);
          // The device rule tolerates a slightly higher loss only for the next model of the same group.
          boolean isEligible = group.id() == ownId || !Double.isFinite(incumbentLoss) || loss < incumbentLoss;
          if (isEligible && Double.isFinite(loss) && (offer == null || loss < losses.get(ModelSource.SERVED))) {
            offer = group;
            losses.put(ModelSource.SERVED, loss);
          }
        }
      }
      DeviceRule rule = DeviceRule.selectModel(losses, state.excess());
      Manifest.Group selected =
          rule.source() == ModelSource.SERVED ? offer : rule.source() == ModelSource.INCUMBENT ? incumbent : null;
      return deployModel(state.replaceChoice(selected, rule.excess(), candidates.tried()), rule.source());
    }

    /** Is the choice of a device on whose data, if it has any, no stored model has a finite loss. */
    private PublishedModel selectWithoutLoss(Manifest.Group first) throws IOException {
      if (manifest.needsLocalStatistics) {
        // Only a model that the device has evaluated leaves tried set.
        return deployModel(state.tried().isEmpty() ? state.replaceChoice(null, 1, state.tried()) : state, ModelSource.INCUMBENT);
      }
      if (manifest.isUnpublished(locale)) {
        Manifest.Group incumbent = state.incumbent();
        first = incumbent != null && manifest.listLocaleGroups(locale).contains(incumbent.id()) ? incumbent : null;
      }
      ModelSource source = first == null || isIncumbent(first) ? ModelSource.INCUMBENT : ModelSource.SERVED;
      return deployModel(state.replaceChoice(first, 1, Collections.emptyList()), source);
    }

    private boolean isTried(Manifest.Group group) {
      return state.tried().contains(group.model().sha256());
    }

    private boolean isIncumbent(Manifest.Group group) {
      return state.incumbent() != null && state.incumbent().model().equals(group.model());
    }

    private double computeLoss(ToDoubleFunction<PublishedModel> lossFunction, Manifest.Group group, ModelSource source)
        throws IOException {
      Exchange.throwIfInterrupted();
      return lossFunction.applyAsDouble(decodeModel(group, source));
    }

    private PublishedModel deployModel(State next, ModelSource source) throws IOException {
      // A loss function that was interrupted may have stopped early.
      Exchange.throwIfInterrupted();
      PublishedModel model = decodeModel(next.incumbent(), source);
      store.saveState(next);
      return model;
    }

    /** group is null for the initial model. */
    private PublishedModel decodeModel(Manifest.Group group, ModelSource source) throws IOException {
      TensorFile file = TensorFile.parseBody(group == null ? initialBody : store.getBody(group.model()));
      return new PublishedModel(
          Model.parseFile(manifest.task, file).validateValues().copyParameters(),
          frozen,
          manifest.task.tensors(),
          group == null ? ModelSource.INITIAL : source,
          group == null ? 0 : group.id());
    }
  }
}
