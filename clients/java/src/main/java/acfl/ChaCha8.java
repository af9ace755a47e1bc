package acfl;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** The generator ChaCha8Rand (https://c2sp.org/chacha8rand), which defines a task's sketch. */
final class ChaCha8 {
  static final int SEED_BYTES = 32;

  private static final int[] CONSTANTS = {0x61707865, 0x3320646e, 0x79622d32, 0x6b206574};
  private static final int KEY_LENGTH = SEED_BYTES / Integer.BYTES;
  private static final int BLOCK_LENGTH = 16;
  private static final int BLOCK_COUNT = 16;
  private static final int ROUND_COUNT = 8;
  private static final int OUTPUT_LENGTH = BLOCK_COUNT * BLOCK_LENGTH - KEY_LENGTH;

  // The output of one iteration, followed by the key of the next.
  private final int[] words = new int[OUTPUT_LENGTH + KEY_LENGTH];
  private int wordIndex = OUTPUT_LENGTH;

  ChaCha8(byte[] seed) {
    var key = ByteBuffer.wrap(seed).order(ByteOrder.LITTLE_ENDIAN).asIntBuffer();
    key.get(words, OUTPUT_LENGTH, KEY_LENGTH);
  }

  long generateValue() {
    if (wordIndex == OUTPUT_LENGTH) {
      computeBlocks();
      wordIndex = 0;
    }
    long low = Integer.toUnsignedLong(words[wordIndex++]);
    return low | (long) words[wordIndex++] << Integer.SIZE;
  }

  private void computeBlocks() {
    // Only the key is added to the result, so the other words of this block stay zero.
    int[] keyBlock = new int[BLOCK_LENGTH];
    System.arraycopy(words, OUTPUT_LENGTH, keyBlock, CONSTANTS.length, KEY_LENGTH);
    for (int counter = 0; counter < BLOCK_COUNT; counter++) {
      int[] block = keyBlock.clone();
      System.arraycopy(CONSTANTS, 0, block, 0, CONSTANTS.length);
      block[CONSTANTS.length + KEY_LENGTH] = counter;
      for (int round = 0; round < ROUND_COUNT; round++) {
        for (int column = 0; column < 4; column++) {
          mixWords(block, column, round % 2);
        }
      }
      // Each group of four blocks is interleaved word by word.
      int offset = counter / 4 * 4 * BLOCK_LENGTH + counter % 4;
      for (int index = 0; index < BLOCK_LENGTH; index++) {
        words[offset + 4 * index] = block[index] + keyBlock[index];
      }
    }
  }

  /** Applies a quarter round to a column if slope is 0, and to a diagonal if it is 1. */
  private static void mixWords(int[] block, int column, int slope) {
    int b = 4 + (column + slope) % 4;
    int c = 8 + (column + 2 * slope) % 4;
    int d = 12 + (column + 3 * slope) % 4;
    addAndRotate(block, column, b, d, 16);
    addAndRotate(block, c, d, b, 12);
    addAndRotate(block, column, b, d, 8);
    addAndRotate(block, c, d, b, 7);
  }

  private static void addAndRotate(int[] block, int sum, int addend, int rotated, int bitCount) {
    block[sum] += block[addend];
    block[rotated] = Integer.rotateLeft(block[rotated] ^ block[sum], bitCount);
  }
}
