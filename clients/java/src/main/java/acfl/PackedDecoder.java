package acfl;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Decodes the packed tensors of a model, which are offsets from the reference model. */
final class PackedDecoder {
  private static final String ADDS_BASE_PREFIX = "__adds_base__.";

  private record Block(Packing packing, int begin, int end) {}

  private PackedDecoder() {}

  /** Returns the offset of tensor name. baseOffset is null if model has no base. */
  static float[] decodeOffset(TensorFile model, String name, int length, float[] baseOffset)
      throws InvalidDataException {
    ByteBuffer limits = model.getTensor(Packing.LIMITS_PREFIX + name).getData();
    int blockCount = limits.limit();
    int blockLength = Packing.divideRoundingUp(length, Math.max(blockCount, 1));
    if (Packing.divideRoundingUp(length, blockLength) != blockCount) {
      throw new InvalidDataException(
          "tensor %s has %d blocks for %d values", name, blockCount, length);
    }
    float[] offset = new float[length];
    if (baseOffset != null) {
      ByteBuffer addsBase = model.getData(ADDS_BASE_PREFIX + name, "U8", blockCount);
      for (int begin = 0; begin < length; begin += blockLength) {
        if (addsBase.get() != 0) {
          System.arraycopy(baseOffset, begin, offset, begin, Math.min(blockLength, length - begin));
        }
      }
    }
    List<Block> blocks = listNonzeroBlocks(limits, blockLength, length);
    if (IntStream.range(0, blockCount).filter(index -> limits.get(index) != 0).count()
        != blocks.size()) {
      throw new InvalidDataException("tensor %s has a limit other than 0, 1, 2, 7 and 127", name);
    }
    long byteCount = 0;
    for (Block block : blocks) {
      byteCount += block.packing.countBytes(block.end - block.begin);
    }
    ByteBuffer data = model.getData(Packing.DATA_PREFIX + name, "U8", byteCount);
    float[] scales = model.decodeFloats(TensorFile.SCALE_PREFIX + name, blocks.size());
    for (int index = 0; index < scales.length; index++) {
      Block block = blocks.get(index);
      block.packing.addBlock(data, scales[index], offset, block.begin, block.end);
    }
    return offset;
  }

  private static List<Block> listNonzeroBlocks(ByteBuffer limits, int blockLength, int length) {
    List<Block> blocks = new ArrayList<>();
    for (Packing packing : Packing.values()) {
      for (int begin = 0; begin < length; begin += blockLength) {
        if (limits.get(begin / blockLength) == packing.limit) {
          blocks.add(new Block(packing, begin, Math.min(begin + blockLength, length)));
        }
      }
    }
    return blocks;
  }
}
