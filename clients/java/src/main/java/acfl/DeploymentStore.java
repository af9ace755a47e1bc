package acfl;

import java.io.IOException;
import java.nio.file.Files;

/**
 * The model that the last round deployed. The file's key is the task ID, and its body is an F32
 * safetensors file with the metadata "entry" and "excess". An absent or damaged file, or one of
 * another task, stands for the initial model.
 */
record DeploymentStore(StateDirectory directory) {
  /** entry is empty if the model is of no registry entry. */
  record Deployment(Model model, String entry, double excess) {}

  boolean hasDeployment(Task task) {
    return getFile().hasKey(task.id());
  }

  /** Reports whether there is a stored model of any task. */
  boolean hasFile() {
    return Files.exists(getFile().path());
  }

  /** Returns null for the initial model. */
  Deployment loadDeployment(Task task) throws IOException {
    StoredFile.Content content = hasDeployment(task) ? getFile().readCachedContent() : null;
    directory.syncVisibleEntries();
    if (content == null) {
      return null;
    }
    TensorFile file = TensorFile.parseBody(content.body());
    double excess = Double.parseDouble(file.getMetadata("excess"));
    return new Deployment(Model.parseFile(task, file), file.getMetadata("entry"), excess);
  }

  /** After a LocalException the file holds either the previous deployment or this one. */
  void saveDeployment(Task task, Deployment deployment) {
    var builder = new TensorFileBuilder();
    builder.addMetadata("entry", deployment.entry);
    builder.addMetadata("excess", Double.toString(deployment.excess));
    deployment.model.saveFile(getFile(), task.id(), builder);
  }

  /** Deploys the initial model, which needs no disk space. */
  void deleteDeployment() {
    getFile().deleteFile();
    directory.syncVisibleEntries();
  }

  private StoredFile getFile() {
    return directory.getFile("deployed");
  }
}
