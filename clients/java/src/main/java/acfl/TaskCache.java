package acfl;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The task and its reference, which are downloaded once for each task. The check-in validates them:
 * the cluster refuses another task's ID, and reports the current settings version.
 */
final class TaskCache {
  private static final String TASK_FILE = "task";
  private static final String TASK_PATH = "/v1/task";
  private static final String FROZEN_FILE = "frozen";
  private static final String GRAPH_FILE = "graph";
  private static final String REFERENCE_FILE = "reference";
  private static final String REFERENCE_PATH =
      TASK_PATH + "/reference?form=compact&compression=planes";
  // A node's ETag starts with at least 16 digits of the task ID. A proxy's own ETag names no task.
  private static final Pattern ETAG_TASK =
      Pattern.compile(
          "(?:W/)?\"([0-9a-f]{16})(?:-[0-9a-f]{32}-|[0-9a-f]*(?:-comp|[+]frozen))");

  private final StateDirectory directory;
  private final Sender sender;
  // The key of TASK_FILE. An app with a new base model could not check in with the old reference.
  private final String taskPath;
  private final FrozenTensors frozenTensors;
  // Both are null, or both are set.
  private Task task;
  private Reference reference;
  // False if reference is from files of release 0.3.0 or older, which can hold another task's body,
  // or if a file could not be written.
  private boolean isVerified;

  TaskCache(StateDirectory directory, Sender sender, Options options) {
    this.directory = directory;
    this.sender = sender;
    taskPath = options.taskPath;
    frozenTensors = new FrozenTensors(options.externalTensors);
  }

  Task getTask() throws IOException {
    getReference();
    return task;
  }

  Reference getReference() throws IOException {
    if (reference == null) {
      try {
        loadReference(loadBody(TASK_FILE, taskPath, Task::parseBody), false);
      } catch (InvalidDataException | IllegalArgumentException cacheMiss) {
        // The stored task may be outdated, and would then not match a reference downloaded now,
        // or the external tensors of an updated app.
        loadReference(downloadTask(sender), true);
      }
    }
    return reference;
  }

  /** Continues with a task that has replaced the stored one. */
  byte[] getGraph() throws IOException {
    String storedDigest = getTask().graphSha256();
    if (!storedDigest.isEmpty()) {
      try {
        return loadBody(GRAPH_FILE, storedDigest, Bytes::copyBuffer);
      } catch (InvalidDataException cacheMiss) {
        Client.LOGGER.fine("downloading the graph: " + cacheMiss.getMessage());
      }
    }
    loadReference(downloadTask(sender), true);
    String digest = task.graphSha256();
    if (digest.isEmpty()) {
      throw new IllegalStateException("the task has no graph; create it with acfl task create --graph");
    }
    Download.Decoder<byte[]> decoder = body -> Bytes.copyBuffer(Bytes.verifySha256(body, digest));
    return downloadBody(sender, GRAPH_FILE, digest, TASK_PATH + "/graph", reply -> verifyReplyTask(task, reply), decoder);
  }

  /** Reports whether a restart finds the task, without which it cannot load a deployed model offline. */
  boolean isStored() {
    return isVerified;
  }

  /** Replaces an unverified or unstored reference. A signature from a wrong one is refused. */
  void verifyReference() throws IOException {
    Reference cached = getReference();
    if (!isVerified) {
      loadReference(downloadTask(sender), true);
      if (!reference.hasSameContent(cached)) {
        throw new RefusedException(
            new Problem(409, Problem.TASK_MISMATCH, "the stored reference was of another task"));
      }
    }
  }

  /** Returns the task with the settings of settingsVersion, or later ones. */
  Task refreshSettings(long settingsVersion) throws IOException {
    if (task.settingsVersion() != settingsVersion) {
      task = downloadSameTask(task);
    }
    return task;
  }

  /** Downloads the task, and reports whether its ID or its settings version has changed. */
  boolean refreshTask() throws IOException {
    Task previous = getTask();
    Task current = downloadTask(sender.limitAttempts(sender.countEndpoints()));
    if (!current.id().equals(previous.id())) {
      invalidateTask();
      return true;
    }
    task = current;
    return current.settingsVersion() != previous.settingsVersion();
  }

  /** Rejects a body of another task. InvalidDataException, for a stale reply, causes a retry. */
  void verifyReplyTask(Task expected, Exchange reply) throws IOException {
    Matcher matcher = ETAG_TASK.matcher(reply.getHeader("ETag"));
    if (matcher.lookingAt() && !expected.id().startsWith(matcher.group(1))) {
      downloadSameTask(expected);
      throw new InvalidDataException(
          "the reply's ETag is of task %s, expected %s", matcher.group(1), expected.id());
    }
  }

  void invalidateTask() {
    task = null;
    reference = null;
    directory.getFile(TASK_FILE).deleteFile();
  }

  private Task downloadTask(Sender taskSender) throws IOException {
    return downloadBody(taskSender, TASK_FILE, taskPath, TASK_PATH, reply -> {}, Task::parseBody);
  }

  private Task downloadSameTask(Task expected) throws IOException {
    Task current = downloadTask(sender);
    if (!current.id().equals(expected.id())) {
      throw new RefusedException(
          new Problem(409, Problem.TASK_MISMATCH, "the cluster's task is now " + current.id()));
    }
    return current;
  }

  /** A key without this prefix is of release 0.3.0 or older, and can label another task's body. */
  private static String formatCacheKey(Task source) {
    return "verified/" + source.id();
  }

  /** Accepts an unverified file unless mayDownload, so that an upgraded device works offline. */
  private String selectStoredKey(String fileName, Task source, boolean mayDownload) {
    return !mayDownload && isUnverified(fileName, source) ? source.id() : formatCacheKey(source);
  }

  private boolean isUnverified(String fileName, Task source) {
    return directory.getFile(fileName).hasKey(source.id());
  }

  private Map<String, Tensor> loadFrozenTensors(Task source, boolean mayDownload)
      throws IOException {
    frozenTensors.verifyExternalTensors(source);
    if (!FrozenTensors.requiresDownload(source)) {
      return frozenTensors.collectTensors(source, null);
    }
    boolean hasExternalTensors = source.tensors().stream().anyMatch(TensorSchema::isExternal);
    String key = selectStoredKey(FROZEN_FILE, source, mayDownload);
    Download.Decoder<Map<String, Tensor>> decoder =
        body -> frozenTensors.collectTensors(source, body);
    try {
      return loadBody(FROZEN_FILE, key, decoder);
    } catch (InvalidDataException cacheMiss) {
      if (!mayDownload) {
        throw cacheMiss;
      }
      // The disk may have no space for both the unusable file and its replacement.
      directory.getFile(FROZEN_FILE).deleteFile();
      return downloadBody(
          sender,
          FROZEN_FILE,
          key,
          TASK_PATH + (hasExternalTensors ? "/frozen?external=omit" : "/frozen"),
          reply -> verifyReplyTask(source, reply),
          decoder);
    }
  }

  private void loadReference(Task source, boolean mayDownload) throws IOException {
    Map<String, Tensor> frozen = loadFrozenTensors(source, mayDownload);
    Download.Decoder<Reference> decoder = body -> new Reference(source, body, frozen);
    String key = selectStoredKey(REFERENCE_FILE, source, mayDownload);
    try {
      reference = loadBody(REFERENCE_FILE, key, decoder);
    } catch (InvalidDataException cacheMiss) {
      if (!mayDownload) {
        throw cacheMiss;
      }
      reference = decoder.decodeBody(downloadReference(source));
    }
    task = source;
    isVerified =
        directory.getFile(TASK_FILE).hasKey(taskPath)
            && directory.getFile(REFERENCE_FILE).hasKey(formatCacheKey(source))
            && (!FrozenTensors.requiresDownload(source) || directory.getFile(FROZEN_FILE).hasKey(formatCacheKey(source)));
  }

  /** Stores the expanded reference once it is validated, and returns the mapped body. */
  private ByteBuffer downloadReference(Task source) throws IOException {
    StoredFile file = directory.getFile(REFERENCE_FILE);
    file.deleteFile();
    try (var writer = new CacheWriter(file, formatCacheKey(source));
        var download =
            new Download(directory.getFile("candidate"), "", StoredFile.MAX_BODY_BYTES)) {
      download.completeBody(
          sender,
          REFERENCE_PATH,
          reply -> verifyReplyTask(source, reply),
          body -> {
            CompressedReference.expandBody(source, body, writer);
            new Reference(source, writer.getBody(), Collections.emptyMap()).validateValues();
            return null;
          });
      download.discardBody();
      ByteBuffer body = writer.getBody();
      writer.tryCommitFile();
      return body;
    }
  }

  /** Decodes the stored body with this key. A cache miss throws InvalidDataException. */
  private <T> T loadBody(String fileName, String key, Download.Decoder<T> decoder)
      throws IOException {
    StoredFile file = directory.getFile(fileName);
    StoredFile.Content content = file.hasKey(key) ? file.readCachedContent() : null;
    if (content == null) {
      throw new InvalidDataException("file %s is not cached", fileName);
    }
    return decoder.decodeBody(content.body());
  }

  private <T> T downloadBody(
      Sender bodySender,
      String fileName,
      String key,
      String path,
      Download.Verifier verifier,
      Download.Decoder<T> decoder)
      throws IOException {
    try (var download = new Download(directory.getFile(fileName), key, StoredFile.MAX_BODY_BYTES)) {
      T result = download.completeBody(bodySender, path, verifier, decoder);
      download.tryCommitFile();
      return result;
    }
  }
}
