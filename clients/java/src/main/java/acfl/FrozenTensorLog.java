package acfl;

import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;

/**
 * Records which task's frozen tensors the application last received, since a Learner exports none.
 * It is process-wide, because a model outlives a Client, and can outlive a Learner.
 */
final class FrozenTensorLog {
  /** An entry has either a learner or a state directory. */
  private record Entry(WeakReference<Learner> learner, Path directory, Reference reference) {
    // A learner's equals can depend on its mutable model, so learners are compared by identity.
    boolean hasRecipient(Learner otherLearner, Path otherDirectory) {
      return directory == null ? learner.get() == otherLearner : directory.equals(otherDirectory);
    }
  }

  // Bounds the file mappings that the entries retain.
  private static final int MAX_ENTRY_COUNT = 1024;
  // The newest entry is first.
  private static final Deque<Entry> ENTRIES = new ArrayDeque<>();

  private FrozenTensorLog() {}

  /** Records that the frozen tensors of reference were read from a Client of directory. */
  static void recordRead(Path directory, Reference reference) {
    addEntry(null, directory, reference);
  }

  /** Records that a round loaded the frozen tensors of reference into learner. */
  static void recordLoad(Learner learner, Reference reference) {
    addEntry(learner, null, reference);
  }

  /** Returns the reference of the latest load into learner or read from directory. */
  static synchronized Optional<Reference> findLatestReference(Learner learner, Path directory) {
    return ENTRIES.stream()
        .filter(entry -> entry.hasRecipient(learner, directory))
        .map(Entry::reference)
        .findFirst();
  }

  /** Removes the entries of deleted state directories and of garbage-collected learners. */
  static synchronized void removeObsoleteEntries() {
    ENTRIES.removeIf(
        entry ->
            entry.directory == null
                ? entry.learner.get() == null
                : Files.notExists(entry.directory));
  }

  private static synchronized void addEntry(Learner learner, Path directory, Reference reference) {
    // If learner is null, this also removes the entries of garbage-collected learners.
    ENTRIES.removeIf(entry -> entry.hasRecipient(learner, directory));
    ENTRIES.addFirst(new Entry(new WeakReference<>(learner), directory, reference));
    if (ENTRIES.size() > MAX_ENTRY_COUNT) {
      ENTRIES.removeLast();
    }
  }
}
