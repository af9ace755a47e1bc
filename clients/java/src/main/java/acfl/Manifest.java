package acfl;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** The manifest.json of a published directory. */
final class Manifest {
  static final int MAX_BYTES = 16 << 20;
  private static final long FORMAT_VERSION = 1;

  /** An immutable file of the directory. */
  record File(String sha256, long byteCount) {
    static File parseJson(JsonObject json) throws InvalidDataException {
      // The digest becomes a part of a URL and of a file name.
      String sha256 = json.getField("sha256", String.class);
      if (!sha256.matches("[0-9a-f]{64}")) {
        throw new InvalidDataException("sha256 is \"%.80s\", expected 64 hex digits", sha256);
      }
      return new File(sha256, json.getField("bytes", Long.class));
    }
  }

  /** One published model of a group. */
  record Group(long id, String entry, File model) {
    static Group parseJson(JsonObject json) throws InvalidDataException {
      return new Group(
          json.getField("id", Long.class), json.getField("entry", String.class), File.parseJson(json.getObject("model")));
    }

    String encodeJson() {
      return "{\"id\":" + id + ",\"entry\":" + Json.quoteString(entry)
          + ",\"model\":{\"sha256\":\"" + model.sha256 + "\",\"bytes\":" + model.byteCount + "}}";
    }
  }

  /** tried is the next value of SelectionStore.State.tried. */
  record Candidates(List<Group> groups, List<String> tried) {}

  // Has only the ID and the tensors.
  final Task task;
  final long sequence;
  final boolean needsLocalStatistics;
  final File initial;
  // Null if the task has no frozen tensor to download.
  final File frozen;
  final byte[] body;
  private final JsonObject json;
  private final Map<Long, Group> groups = new HashMap<>();

  Manifest(ByteBuffer content) throws InvalidDataException {
    body = Bytes.copyBuffer(content);
    json = Json.parseObject(content);
    long formatVersion = json.getField("format_version", Long.class);
    if (formatVersion != FORMAT_VERSION) {
      throw new InvalidDataException(
          "the manifest has format_version %d, expected %d; upgrade the library", formatVersion, FORMAT_VERSION);
    }
    task = new Task(json.getField("task_id", String.class), TensorSchema.parseList(json), 0, 0, null, 0);
    needsLocalStatistics = Task.parseNeedsLocalStatistics(json);
    sequence = json.getField("sequence", Long.class);
    initial = File.parseJson(json.getObject("initial"));
    frozen = FrozenTensors.requiresDownload(task) ? File.parseJson(json.getObject("frozen")) : null;
    for (Object value : json.getList("groups", Object.class)) {
      Group group = Group.parseJson(JsonObject.wrapValue(value));
      groups.put(group.id, group);
    }
  }

  boolean isWithdrawn(String entry) throws InvalidDataException {
    for (Object value : json.getList("withdrawals", Object.class)) {
      JsonObject range = JsonObject.wrapValue(value);
      if (range.getField("after", String.class).compareTo(entry) < 0
          && entry.compareTo(range.getField("last", String.class)) <= 0) {
        return true;
      }
    }
    return false;
  }

  /** Returns groupId itself unless that group was merged or retired. */
  long findSuccessor(long groupId) throws InvalidDataException {
    JsonObject successors = json.getObject("successors");
    String key = Long.toString(groupId);
    return successors.hasField(key) ? successors.getField(key, Long.class) : groupId;
  }

  /** Returns the longest listed prefix of the language tag of locale, which may be null. */
  private String findLocaleKey(Locale locale) throws InvalidDataException {
    String key = locale == null ? "" : locale.toLanguageTag().toLowerCase(Locale.ROOT);
    while (!key.isEmpty() && !json.getObject("locales").hasField(key)) {
      key = key.substring(0, Math.max(0, key.lastIndexOf('-')));
    }
    return key;
  }

  List<Long> listLocaleGroups(Locale locale) throws InvalidDataException {
    return json.getObject("locales").getList(findLocaleKey(locale), Long.class);
  }

  /** Reports whether the best group for locale has no published model. */
  boolean isUnpublished(Locale locale) throws InvalidDataException {
    return json.hasField("unpublished_locales") && json.getList("unpublished_locales", String.class).contains(findLocaleKey(locale));
  }

  /**
   * Lists up to maxCount groups for locale, which may be null, and then the group ownId. Groups of
   * other locales fill the unused slots, since the device's text can be of another language. Each
   * is tried once: its later models would cost downloads, and rarely win.
   */
  Candidates listCandidates(Locale locale, int maxCount, long ownId, List<String> tried) throws InvalidDataException {
    JsonObject locales = json.getObject("locales");
    Set<Long> ids = new LinkedHashSet<>(limitSize(listLocaleGroups(locale), maxCount));
    List<Long> otherIds = new ArrayList<>(locales.getList("", Long.class));
    otherIds.removeAll(ids);
    var candidates = new Candidates(new ArrayList<>(), new ArrayList<>());
    List<Long> slotIds = limitSize(otherIds, maxCount - ids.size());
    for (Long id : otherIds) {
      if (tried.contains(id.toString())) {
        candidates.tried.add(id.toString());
      } else if (slotIds.contains(id)) {
        candidates.tried.add(id.toString());
        ids.add(id);
      }
    }
    ids.add(ownId);
    ids.retainAll(groups.keySet());
    for (Long id : ids) {
      candidates.groups.add(groups.get(id));
      candidates.tried.add(groups.get(id).model.sha256);
    }
    return candidates;
  }

  private static List<Long> limitSize(List<Long> ids, int maxCount) {
    return ids.subList(0, Math.min(maxCount, ids.size()));
  }
}
