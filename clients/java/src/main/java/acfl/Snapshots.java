package acfl;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Copies of the learner's models, in temporary files that last for one round. */
final class Snapshots implements AutoCloseable {
  private final StateDirectory directory;
  private final List<StoredFile.Writer> writers = new ArrayList<>();

  Snapshots(StateDirectory directory) {
    this.directory = directory;
  }

  /** Returns candidate if it has these values, and else a copy of them. candidate may be null. */
  Model captureModel(Map<String, float[]> parameters, Model candidate) throws IOException {
    Model model = Model.wrapParameters(parameters);
    if (candidate != null && candidate.hasEqualValues(model)) {
      return candidate;
    }
    try {
      var writer = new StoredFile.Writer(directory.getFile("snapshot" + writers.size()).path(), "");
      writers.add(writer);
      return writeSnapshot(model, writer);
    } catch (LocalException error) {
      Client.LOGGER.warning("keeping a model on the heap: " + error.getMessage());
      return Model.wrapParameters(model.copyParameters());
    }
  }

  private static Model writeSnapshot(Model model, StoredFile.Writer writer) throws IOException {
    try {
      model.writeBody(new TensorFileBuilder(), writer);
    } catch (LocalException error) {
      writer.discardContent();
      throw error;
    }
    return model.parseCopy(TensorFile.parseBody(writer.mapBody()));
  }

  /** Invalidates the copies, whose mappings would retain their disk space. */
  @Override
  public void close() {
    for (StoredFile.Writer writer : writers) {
      try (writer) {
        writer.discardContent();
      } catch (LocalException error) {
        Client.LOGGER.warning("leaving a temporary file: " + error.getMessage());
      }
    }
  }
}
