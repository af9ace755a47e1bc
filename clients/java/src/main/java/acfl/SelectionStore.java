package acfl;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.StringJoiner;

/**
 * The files of a ModelSelector: downloads, named by their SHA-256, and the state that refers to
 * them. The state's body is one line of JSON, followed by the manifest.
 */
record SelectionStore(StateDirectory directory, Sender sender) {
  private static final String STATE_FILE = "selection";
  private static final String DOWNLOAD_PREFIX = "published-";

  /**
   * @param baseUrls the endpoints that have served manifest. Release 0.4.0 did not store them.
   * @param incumbent null for the initial model
   * @param tried the digests of the models that the last selection has compared, and the decimal
   *     IDs of the groups of other locales that it or an earlier one has
   */
  record State(String baseUrls, Manifest manifest, Manifest.Group incumbent, double excess, List<String> tried) {
    static State createInitial(String baseUrls, Manifest manifest) {
      return new State(baseUrls, manifest, null, 1, Collections.emptyList());
    }

    State replaceChoice(Manifest.Group nextIncumbent, double nextExcess, List<String> nextTried) {
      return new State(baseUrls, manifest, nextIncumbent, nextExcess, nextTried);
    }

    /** Sequences order the manifests of one directory, and of its mirrors. */
    boolean isNewerThan(String otherUrls, Manifest other) {
      return other.sequence < manifest.sequence && (other.task.id().equals(manifest.task.id()) || otherUrls.equals(baseUrls));
    }

    boolean isWithdrawnBy(Manifest next) throws InvalidDataException {
      return incumbent != null && manifest.task.id().equals(next.task.id()) && next.isWithdrawn(incumbent.entry());
    }
  }

  /** Returns null if the file is absent or damaged. */
  State loadState() throws IOException {
    StoredFile.Content content = directory.getFile(STATE_FILE).readCachedContent();
    directory.syncVisibleEntries();
    if (content == null) {
      return null;
    }
    ByteBuffer body = content.body();
    int lineEnd = 0;
    while (body.get(lineEnd) != '\n') {
      lineEnd++;
    }
    JsonObject json = Json.parseObject(Bytes.sliceBuffer(body, 0, lineEnd));
    return new State(
        json.hasField("base_urls") ? json.getField("base_urls", String.class) : "",
        new Manifest(Bytes.sliceBuffer(body, lineEnd + 1, body.limit())),
        json.hasField("incumbent") ? Manifest.Group.parseJson(json.getObject("incumbent")) : null,
        json.getField("excess", Number.class).doubleValue(),
        json.getList("tried", String.class));
  }

  /** Replaces the state unless it is unchanged. */
  void saveState(State state) {
    var tried = new StringJoiner(",", "[", "]");
    state.tried.forEach(item -> tried.add(Json.quoteString(item)));
    String incumbent = state.incumbent == null ? "null" : state.incumbent.encodeJson();
    String line = "{\"base_urls\":" + Json.quoteString(state.baseUrls) + ",\"incumbent\":" + incumbent
        + ",\"excess\":" + state.excess + ",\"tried\":" + tried + "}\n";
    byte[] lineBytes = line.getBytes(StandardCharsets.UTF_8);
    byte[] body = Bytes.allocateBuffer(lineBytes.length + state.manifest.body.length)
        .put(lineBytes).put(state.manifest.body).array();
    StoredFile file = directory.getFile(STATE_FILE);
    StoredFile.Content stored = file.readCachedContent();
    if (stored == null || !stored.body().equals(ByteBuffer.wrap(body))) {
      file.writeContent("", body);
    }
  }

  /** Needs no disk space, unlike saveState. A state without its incumbent's file has the initial model. */
  void deleteIncumbent(State state) {
    if (!state.incumbent.model().equals(state.manifest.initial)) {
      getFile(state.incumbent.model()).deleteFile();
      directory.syncVisibleEntries();
    }
  }

  /** Returns null if the file is absent or damaged. */
  ByteBuffer findBody(Manifest.File file) {
    StoredFile.Content content = getFile(file).readCachedContent();
    return content == null ? null : content.body();
  }

  /** Downloads the file unless it is stored. */
  ByteBuffer getBody(Manifest.File file) throws IOException {
    ByteBuffer stored = findBody(file);
    if (stored != null) {
      return stored;
    }
    try (var download = new Download(getFile(file), "", Math.min(file.byteCount(), StoredFile.MAX_BODY_BYTES))) {
      ByteBuffer body =
          download.completeBody(
              sender, "/models/" + file.sha256() + ".safetensors", content -> Bytes.verifySha256(content, file.sha256()));
      download.commitFile();
      return body;
    }
  }

  /** Deletes each download that the stored state does not refer to. */
  void deleteUnusedFiles() throws IOException {
    State state = loadState();
    List<Path> usedPaths = new ArrayList<>();
    if (state != null) {
      Manifest.File model = state.incumbent == null ? null : state.incumbent.model();
      for (Manifest.File file : new Manifest.File[] {state.manifest.initial, state.manifest.frozen, model}) {
        usedPaths.add(file == null ? null : getFile(file).path());
      }
    }
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory.getPath(), DOWNLOAD_PREFIX + "*.acfl*")) {
      for (Path path : paths) {
        if (!usedPaths.contains(path)) {
          Files.delete(path);
        }
      }
    }
  }

  private StoredFile getFile(Manifest.File file) {
    return directory.getFile(DOWNLOAD_PREFIX + file.sha256());
  }
}
