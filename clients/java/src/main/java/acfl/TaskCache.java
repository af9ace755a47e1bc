package acfl;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Map;

/**
 * The task and its reference, which are downloaded once for each task. The check-in validates them:
 * the cluster refuses another task's ID, and reports the current settings version.
 */
final class TaskCache {
  private static final String TASK_FILE = "task";
  private static final String TASK_PATH = "/v1/task";
  private static final String REFERENCE_FILE = "reference";
  private static final String REFERENCE_PATH =
      TASK_PATH + "/reference?form=compact&compression=planes";

  private final StateDirectory directory;
  private final Sender sender;
  // The key of TASK_FILE. An app with a new base model could not check in with the old reference.
  private final String taskPath;
  // Both are null, or both are set.
  private Task task;
  private Reference reference;

  TaskCache(StateDirectory directory, Sender sender, String taskPath) {
    this.directory = directory;
    this.sender = sender;
    this.taskPath = taskPath;
  }

  Task getTask() throws IOException {
    getReference();
    return task;
  }

  Reference getReference() throws IOException {
    if (reference == null) {
      try {
        loadReference(loadBody(TASK_FILE, taskPath, null, Task::parseBody), false);
      } catch (InvalidDataException cacheMiss) {
        // The stored task may be outdated, and would then not match a reference downloaded now.
        loadReference(downloadTask(), true);
      }
    }
    return reference;
  }

  /** Returns the task with the settings of settingsVersion, or later ones. */
  Task refreshSettings(long settingsVersion) throws IOException {
    if (task.settingsVersion() != settingsVersion) {
      Task current = downloadTask();
      if (!current.id().equals(task.id())) {
        throw new RefusedException(
            new Problem(409, Problem.TASK_MISMATCH, "the cluster's task is now " + current.id()));
      }
      task = current;
    }
    return task;
  }

  void invalidateTask() {
    task = null;
    reference = null;
    directory.getFile(TASK_FILE).deleteFile();
  }

  private Task downloadTask() throws IOException {
    return downloadBody(TASK_FILE, taskPath, TASK_PATH, Task::parseBody);
  }

  private void loadReference(Task source, boolean mayDownload) throws IOException {
    Map<String, Tensor> frozen =
        source.listTrainableTensors().size() == source.tensors().size()
            ? Collections.emptyMap()
            : loadBody(
                "frozen",
                source.id(),
                mayDownload ? TASK_PATH + "/frozen" : null,
                body -> Reference.parseFrozenTensors(source, body));
    try {
      reference =
          loadBody(REFERENCE_FILE, source.id(), null, body -> new Reference(source, body, frozen));
    } catch (InvalidDataException cacheMiss) {
      if (!mayDownload) {
        throw cacheMiss;
      }
      reference = new Reference(source, downloadReference(source), frozen);
    }
    task = source;
  }

  /** Stores the expanded reference once it is validated, and returns the mapped body. */
  private ByteBuffer downloadReference(Task source) throws IOException {
    Download.Decoder<byte[]> decoder =
        body -> {
          byte[] expanded = CompressedReference.expandBody(source, body);
          new Reference(source, ByteBuffer.wrap(expanded), Collections.emptyMap());
          return expanded;
        };
    StoredFile file = directory.getFile(REFERENCE_FILE);
    byte[] expanded;
    try (var download = new Download(file, source.id(), StoredFile.MAX_BODY_BYTES)) {
      expanded = download.completeBody(sender, REFERENCE_PATH, decoder);
    }
    file.writeContent(source.id(), expanded);
    return file.readContent().body();
  }

  /** Decodes the stored body with this key, or else downloads path unless that is null. */
  private <T> T loadBody(String fileName, String key, String path, Download.Decoder<T> decoder)
      throws IOException {
    StoredFile.Content content = directory.getFile(fileName).readCachedContent();
    if (content != null && content.key().equals(key)) {
      return decoder.decodeBody(content.body());
    }
    if (path == null) {
      throw new InvalidDataException("file %s is not cached", fileName);
    }
    return downloadBody(fileName, key, path, decoder);
  }

  private <T> T downloadBody(String fileName, String key, String path, Download.Decoder<T> decoder)
      throws IOException {
    try (var download = new Download(directory.getFile(fileName), key, StoredFile.MAX_BODY_BYTES)) {
      T result = download.completeBody(sender, path, decoder);
      download.commitFile();
      return result;
    }
  }
}
