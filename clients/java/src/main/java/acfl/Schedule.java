package acfl;

import java.nio.ByteBuffer;
import java.time.Clock;

/**
 * The time before which no request is sent, and that of the last decision on an offer. The file's
 * key is the task's path, and its body has both as little-endian u64 Unix times. Its loss is safe.
 */
final class Schedule {
  private static final long REFRESH_INTERVAL_SECONDS = 24 * 3600;

  private final StoredFile file;
  private final String taskPath;
  private final Clock clock;
  private boolean isLoaded;
  private long askAfter;
  private long refreshedAt;

  Schedule(StateDirectory directory, Options options) {
    file = directory.getFile("schedule");
    taskPath = options.taskPath;
    clock = options.clock;
  }

  /** Returns the seconds for which requests stay suspended. */
  long getSuspensionSeconds() {
    loadTimes();
    long seconds = askAfter - getTime();
    // A longer time means that the clock was set back.
    return seconds > REFRESH_INTERVAL_SECONDS ? 0 : Math.max(0, seconds);
  }

  boolean hasRefreshed() {
    loadTimes();
    return refreshedAt != 0;
  }

  boolean isRefreshDue() {
    loadTimes();
    long age = getTime() - refreshedAt;
    return age < 0 || age >= REFRESH_INTERVAL_SECONDS;
  }

  void suspendRequests(long seconds) {
    loadTimes();
    askAfter = getTime() + Math.min(seconds, REFRESH_INTERVAL_SECONDS);
    saveTimes();
  }

  void recordRefresh() {
    loadTimes();
    refreshedAt = getTime();
    saveTimes();
  }

  private long getTime() {
    return clock.instant().getEpochSecond();
  }

  private void loadTimes() {
    StoredFile.Content content = isLoaded ? null : file.readCachedContent();
    if (content != null && content.key().equals(taskPath)) {
      askAfter = content.body().getLong();
      refreshedAt = content.body().getLong();
    }
    isLoaded = true;
  }

  private void saveTimes() {
    ByteBuffer body = Bytes.allocateBuffer(2 * Long.BYTES).putLong(askAfter).putLong(refreshedAt);
    try {
      file.writeContent(taskPath, body.array());
    } catch (LocalException error) {
      Client.LOGGER.warning("keeping the schedule in memory: " + error.getMessage());
    }
  }
}
