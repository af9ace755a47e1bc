package acfl;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The model that the last round deployed. The file's key is the task ID, and its body is an F32
 * safetensors file with the metadata "entry" and "excess". An absent or damaged file, or one of
 * another task, stands for the initial model.
 */
record DeploymentStore(StateDirectory directory) {
  /** entry is empty if the model is of no registry entry. */
  record Deployment(Map<String, float[]> parameters, String entry, double excess) {}

  /** Returns null for the initial model. */
  Deployment loadDeployment(Task task) throws IOException {
    StoredFile.Content content = getFile().hasKey(task.id()) ? getFile().readCachedContent() : null;
    if (content == null) {
      return null;
    }
    TensorFile file = TensorFile.parseBody(content.body());
    Map<String, float[]> parameters = new LinkedHashMap<>();
    for (TensorSchema schema : task.listTrainableTensors()) {
      parameters.put(schema.name(), file.decodeFloats(schema.name(), schema.countElements()));
    }
    return new Deployment(
        parameters, file.getMetadata("entry"), Double.parseDouble(file.getMetadata("excess")));
  }

  /** After an UncheckedIOException the file holds either the previous deployment or this one. */
  void saveDeployment(Task task, Deployment deployment) {
    var builder = new TensorFileBuilder();
    builder.addMetadata("entry", deployment.entry);
    builder.addMetadata("excess", Double.toString(deployment.excess));
    for (TensorSchema schema : task.listTrainableTensors()) {
      builder.addF32(
          schema.name(), schema.shape(), task.selectValues("model", deployment.parameters, schema));
    }
    getFile().writeContent(task.id(), builder.encodeBody());
  }

  /** Deploys the initial model, which needs no disk space. */
  void deleteDeployment() {
    getFile().deleteFile();
    try {
      StoredFile.syncDirectory(directory.getPath());
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private StoredFile getFile() {
    return directory.getFile("deployed");
  }
}
