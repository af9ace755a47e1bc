package acfl;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.FloatBuffer;

/** Decodes the compressed reference that docs/encodings.md defines. */
final class CompressedReference {
  private static final String SEED_TENSOR = "__sketch_seed__";
  private static final int MAX_SIGNATURE_SIZE = 1 << 16;
  private static final int MAX_PARAMETER_COUNT = 1 << 25;

  private CompressedReference() {}

  /** Writes the compact form of a compressed reference, and another form unchanged. */
  static void expandBody(Task task, ByteBuffer body, BodyWriter writer) throws IOException {
    TensorFile file = TensorFile.parseBody(body);
    if (!file.header().hasField(SEED_TENSOR)) {
      writer.startBody();
      writer.appendZeros(body.limit()).put(body.duplicate());
      return;
    }
    long length = task.countParameters();
    int signatureSize = task.signatureSize();
    if (length > MAX_PARAMETER_COUNT || signatureSize < 1 || signatureSize > MAX_SIGNATURE_SIZE) {
      throw new InvalidDataException(
          "the task has %d parameters and signature_size %d, expected 1 to %d and 1 to %d",
          length, signatureSize, MAX_PARAMETER_COUNT, MAX_SIGNATURE_SIZE);
    }
    var builder = new TensorFileBuilder();
    long weightsBegin = declareVector(builder, task, "", "F32", Float.BYTES, 0);
    long bucketsBegin =
        declareVector(builder, task, Reference.WEIGHT_PREFIX, "F32", Float.BYTES, weightsBegin);
    long end =
        declareVector(builder, task, Reference.BUCKET_PREFIX, "U16", Short.BYTES, bucketsBegin);
    writer.startBody(builder.encodeBody());
    ByteBuffer data = writer.appendZeros(end);
    ByteBuffer weights = Bytes.sliceBuffer(data, weightsBegin, bucketsBegin);
    decodePlanes(file, "__parameter_plane__.", Bytes.sliceBuffer(data, 0, weightsBegin));
    decodePlanes(file, "__scale_plane__.", weights);
    ByteBuffer seed = Bytes.allocateBuffer(ChaCha8.SEED_BYTES);
    decompressTensor(file, SEED_TENSOR, seed, 0, 1);
    deriveSketch(
        new ChaCha8(seed.array()),
        signatureSize,
        weights.asFloatBuffer(),
        Bytes.sliceBuffer(data, bucketsBegin, end).asCharBuffer());
  }

  /** Declares consecutive tensors from offset begin, and returns the offset after them. */
  private static long declareVector(
      TensorFileBuilder builder,
      Task task,
      String prefix,
      String dtype,
      long elementBytes,
      long begin) {
    for (TensorSchema schema : task.listTrainableTensors()) {
      long end = begin + elementBytes * schema.countElements();
      builder.declareTensor(prefix + schema.name(), dtype, schema.shape(), begin, end);
      begin = end;
    }
    return begin;
  }

  /** Fills buckets, and gives each scale in weights its sign. */
  private static void deriveSketch(
      ChaCha8 random, int signatureSize, FloatBuffer weights, CharBuffer buckets) {
    for (int index = 0; index < buckets.limit(); index++) {
      long value = random.generateValue();
      int other = (int) ((value >>> 1) % (index + 1));
      buckets.put(index, buckets.get(other)).put(other, (char) (index % signatureSize));
      if ((value & 1) != 0) {
        weights.put(index, -weights.get(index));
      }
    }
  }

  private static void decodePlanes(TensorFile file, String prefix, ByteBuffer output)
      throws IOException {
    for (int planeIndex = 0; planeIndex < Float.BYTES; planeIndex++) {
      decompressTensor(file, prefix + planeIndex, output, planeIndex, Float.BYTES);
    }
  }

  /** Fills every stride-th byte of output, from offset. */
  private static void decompressTensor(
      TensorFile file, String name, ByteBuffer output, int offset, int stride) throws IOException {
    ByteBuffer compressed = file.getData(name, "U8", file.getTensor(name).getData().limit());
    int expectedLength = output.limit() / stride;
    int[] position = {offset};
    long length =
        Bytes.decompressBuffer(
            compressed,
            expectedLength,
            (chunk, chunkLength) -> {
              for (int index = 0; index < chunkLength; index++) {
                output.put(position[0] + stride * index, chunk[index]);
              }
              position[0] += stride * chunkLength;
            });
    if (length != expectedLength) {
      throw new InvalidDataException(
          "tensor %s decompresses to %d bytes, expected %d", name, length, expectedLength);
    }
  }
}
