package tagflow.spark;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;

/** Follows one coflow's statuses, and tells when it has saved nothing though it had its turn. */
final class Stillness {
  private long progress;
  private boolean allSaved;
  private String lastObstacle;
  private long lookedAtNanos = System.nanoTime();

  /** How long it has had its turn since it last moved. */
  private long stillNanos;

  void note(JsonNode status) {
    long flowsSaved = status.path("flows_saved").asLong();
    String obstacle = obstacle(status);
    long before = progress;
    progress = status.path("bytes_saved").asLong() + flowsSaved;
    boolean wasAllSaved = allSaved;
    allSaved = status.path("flows").asLong() == flowsSaved;
    long now = System.nanoTime();
    // Silent hosts are dealt with on their own.
    if (progress != before || allSaved != wasAllSaved || !Lookout.silentHosts(status).isEmpty()) {
      stillNanos = 0;
    } else if (obstacle != null) {
      stillNanos += now - lookedAtNanos;
      lastObstacle = obstacle;
    }
    lookedAtNanos = now;
  }

  boolean exceeds(Duration patience) {
    return stillNanos > patience.toNanos();
  }

  boolean isAllSaved() {
    return allSaved;
  }

  String lastObstacle() {
    return lastObstacle;
  }

  /** Why the coflow may save nothing, or null if it only waits for its turn. */
  private static String obstacle(JsonNode status) {
    boolean isBehind = false;
    for (JsonNode holdup : status.path("holdups")) {
      String cause = holdup.path("obstacle").asText(holdup.path("cause").asText());
      if (cause.matches("lossy_link|blocked_source|no_room")) {
        return cause + " on host " + holdup.path("host");
      }
      isBehind |= cause.equals("behind");
    }
    return isBehind ? null : "a disk may hang";
  }
}
