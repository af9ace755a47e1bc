package acfl;

import java.time.Duration;
import java.util.Optional;

/**
 * Whether the device may train now.
 *
 * @param group the device's group, or 0 if the cluster named none
 * @param deferral empty if the device is invited, and else a reason such as "interval"
 * @param nextUploadDelay the time until a deferred device's next round, and else zero
 */
public record Answer(long group, Optional<String> deferral, Duration nextUploadDelay) {
  static Answer createDeferral(long group, String reason, long seconds) {
    return new Answer(group, Optional.of(reason), Duration.ofSeconds(seconds));
  }

  static Answer parseReply(Exchange reply) throws InvalidDataException {
    long group = reply.parseIntegerHeader("Acfl-Group");
    if (reply.getHeader("Acfl-Next-Upload").isEmpty()) {
      return new Answer(group, Optional.empty(), Duration.ZERO);
    }
    // A node of release 0.3 names no reason, and defers only in a private task.
    String reason = reply.getHeader("Acfl-Deferral");
    return createDeferral(
        group, reason.isEmpty() ? "privacy" : reason, reply.parseIntegerHeader("Acfl-Next-Upload"));
  }

  /** Returns the deferral that the refusal of a check-in stands for, or null. */
  static Answer convertRefusal(RefusedException refusal, long group) {
    long seconds = refusal.getNextUploadDelay().getSeconds();
    return switch (seconds > 0 ? refusal.getCode() : "") {
      case "rate_limited" -> createDeferral(group, "quota", seconds);
      case "overloaded" -> createDeferral(group, "capacity", seconds);
      default -> null;
    };
  }
}
