package acfl;

import java.nio.FloatBuffer;
import java.util.function.Consumer;

/**
 * The immutable elements of one tensor, which occupy the heap only while a caller holds a copy.
 *
 * @param decoder fills an array of zeros with the elements
 * @param stored the elements, or null if they must be decoded
 */
record Values(int length, Consumer<float[]> decoder, FloatBuffer stored) {
  Values(int length, Consumer<float[]> decoder) {
    this(length, decoder, null);
  }

  static Values wrapBuffer(FloatBuffer stored) {
    return new Values(stored.remaining(), output -> stored.duplicate().get(output), stored);
  }

  float[] copyElements() {
    float[] elements = new float[length];
    decoder.accept(elements);
    return elements;
  }

  FloatBuffer viewElements() {
    return stored != null ? stored.duplicate() : FloatBuffer.wrap(copyElements());
  }

  /** Returns the elementwise sum. */
  Values addValues(Values addend) {
    return new Values(
        length,
        output -> {
          decoder.accept(output);
          FloatBuffer source = addend.viewElements();
          float[] chunk = new float[Math.min(Bytes.CHUNK_LENGTH, length)];
          for (int begin = 0; begin < length; begin += chunk.length) {
            int count = Math.min(chunk.length, length - begin);
            source.get(chunk, 0, count);
            for (int index = 0; index < count; index++) {
              output[begin + index] += chunk[index];
            }
          }
        });
  }

  /** Returns a copy of the elements, and throws if one is not finite. */
  float[] copyFiniteElements(String name) throws InvalidDataException {
    float[] elements = copyElements();
    if (!Float.isFinite(TensorFileBuilder.findMaxMagnitude(elements, 0, length))) {
      throw new InvalidDataException("tensor %s has a value that is not finite", name);
    }
    return elements;
  }
}
