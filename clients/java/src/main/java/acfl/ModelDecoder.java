package acfl;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Decodes models, and keeps the base that packed ones are relative to. */
record ModelDecoder(
    StateDirectory directory, Sender sender, Task task, Reference reference, Encoding encoding) {
  private static final String BASE_KEY = "base";
  private static final String MODELS_PATH = "/v1/models/";

  /** Returns the space-separated URLs in a reply header. None of them can lead to another host. */
  static List<String> parseModelPaths(Exchange reply, String header, int maxCount)
      throws InvalidDataException {
    String text = reply.getHeader(header);
    List<String> paths = text.isEmpty() ? Collections.emptyList() : Arrays.asList(text.split(" "));
    if (paths.size() > maxCount || !paths.stream().allMatch(ModelDecoder::isModelPath)) {
      throw new InvalidDataException(
          "%s is \"%.200s\", expected up to %d paths in %s", header, text, maxCount, MODELS_PATH);
    }
    return paths;
  }

  /** Returns the model at path, without storing it. */
  Model downloadModel(String path) throws IOException {
    try (var download = createDownload(directory.getFile("candidate"), "")) {
      return download.completeBody(sender, path, this::decodeModel);
    }
  }

  Download createDownload(StoredFile file, String key) {
    return new Download(file, key, task.computeMaxModelBytes());
  }

  /** The result can refer to body. */
  Model decodeModel(ByteBuffer body) throws IOException {
    return parseModel(body).validateValues();
  }

  /** Omits the validation of the values, for a body that has passed it. */
  Model parseModel(ByteBuffer body) throws IOException {
    if (encoding != Encoding.PACKED) {
      return Model.parseFile(task, TensorFile.parseBody(body));
    }
    TensorFile file = decompressModel(body);
    String baseName = file.getMetadata(BASE_KEY);
    StoredFile.Content base = baseName.isEmpty() ? null : getBase(baseName);
    // A round holds several models, and body is mapped, so only their decompressed form would need the heap.
    return parsePackedModel(file, base).holdSoftly(() -> parsePackedModel(decompressModel(body), base));
  }

  private Model parsePackedModel(TensorFile file, StoredFile.Content base) throws InvalidDataException {
    Model offsets = parseOffsets(file, base);
    Map<String, Values> tensors = new LinkedHashMap<>();
    for (TensorSchema schema : task.listTrainableTensors()) {
      String name = schema.name();
      Values offset = offsets.getValues(name);
      tensors.put(
          name,
          offset == null
              ? file.getValues(name, schema.countElements())
              : offset.addValues(reference.model.getValues(name)));
    }
    return new Model(tensors);
  }

  /** Returns the offsets of model name. It downloads their difference from the stored base. */
  private StoredFile.Content getBase(String name) throws IOException {
    StoredFile file = directory.getFile("base");
    StoredFile.Content stored = file.readCachedContent();
    if (stored != null && stored.key().equals(name)) {
      return stored;
    }
    String query = stored == null ? "" : "?base=" + Request.escapeComponent(stored.key());
    String path = MODELS_PATH + Request.escapeComponent(name) + query;
    Model offsets;
    try (var download = createDownload(file, name)) {
      offsets =
          download.completeBody(
              sender, path, body -> parseOffsets(decompressModel(body), stored).validateValues());
    }
    try (var writer = new CacheWriter(file, name)) {
      offsets.writeBody(new TensorFileBuilder(), writer);
      var base = new StoredFile.Content(name, writer.getBody());
      writer.tryCommitFile();
      return base;
    }
  }

  /** Returns the offset of each packed tensor of model. base may be null. */
  private Model parseOffsets(TensorFile model, StoredFile.Content base)
      throws InvalidDataException {
    String baseName = model.getMetadata(BASE_KEY);
    if (!baseName.isEmpty() && (base == null || !base.key().equals(baseName))) {
      throw new InvalidDataException("the model's base %s is not the requested one", baseName);
    }
    TensorFile baseFile = baseName.isEmpty() ? null : TensorFile.parseBody(base.body());
    Map<String, Values> offsets = new LinkedHashMap<>();
    for (TensorSchema schema : task.listTrainableTensors()) {
      String name = schema.name();
      if (model.header().hasField(Packing.DATA_PREFIX + name)) {
        int length = schema.countElements();
        Values baseOffset = baseFile == null ? null : baseFile.getValues(name, length);
        offsets.put(name, PackedDecoder.getOffset(model, name, length, baseOffset));
      }
    }
    return new Model(offsets);
  }

  private static boolean isModelPath(String path) {
    return path.startsWith(MODELS_PATH) && Request.isApiPath(path);
  }

  private TensorFile decompressModel(ByteBuffer body) throws IOException {
    var content = new ByteArrayOutputStream(body.limit());
    Bytes.decompressBuffer(
        body, task.computeMaxModelBytes(), (chunk, length) -> content.write(chunk, 0, length));
    return TensorFile.parseBody(ByteBuffer.wrap(content.toByteArray()));
  }
}
