package acfl;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** Decodes the packed tensors of a model, which are offsets from the reference model. */
final class PackedDecoder {
  private static final String ADDS_BASE_PREFIX = "__adds_base__.";

  private PackedDecoder() {}

  /** Returns the offset of tensor name. baseOffset is null if model has no base. */
  static Values getOffset(TensorFile model, String name, int length, Values baseOffset)
      throws InvalidDataException {
    byte[] limits = Bytes.copyBuffer(model.getTensor(Packing.LIMITS_PREFIX + name).getData());
    int blockLength = Packing.divideRoundingUp(length, Math.max(limits.length, 1));
    if (Packing.divideRoundingUp(length, blockLength) != limits.length) {
      throw new InvalidDataException(
          "tensor %s has %d blocks for %d values", name, limits.length, length);
    }
    ByteBuffer addsBase =
        baseOffset == null ? null : model.getData(ADDS_BASE_PREFIX + name, "U8", limits.length);
    long byteCount = 0;
    int scaleCount = 0;
    for (int index = 0; index < limits.length; index++) {
      if (limits[index] != 0) {
        int valueCount = Math.min(blockLength, length - index * blockLength);
        byteCount += Packing.selectPacking(name, limits[index]).countBytes(valueCount);
        scaleCount++;
      }
    }
    ByteBuffer data = model.getData(Packing.DATA_PREFIX + name, "U8", byteCount);
    float[] scales = model.decodeFloats(TensorFile.SCALE_PREFIX + name, scaleCount);
    return new Values(
        length,
        output -> {
          if (baseOffset != null) {
            baseOffset.fillArray(output);
            for (int begin = 0; begin < length; begin += blockLength) {
              if (addsBase.get(begin / blockLength) == 0) {
                Arrays.fill(output, begin, Math.min(begin + blockLength, length), 0);
              }
            }
          }
          addBlocks(limits, data.duplicate(), scales, blockLength, output);
        });
  }

  private static void addBlocks(
      byte[] limits, ByteBuffer data, float[] scales, int blockLength, float[] sums) {
    int scaleIndex = 0;
    for (Packing packing : Packing.values()) {
      for (int index = 0; index < limits.length; index++) {
        if (limits[index] == packing.limit) {
          int begin = index * blockLength;
          int end = Math.min(begin + blockLength, sums.length);
          packing.addBlock(data, scales[scaleIndex++], sums, begin, end);
        }
      }
    }
  }
}
