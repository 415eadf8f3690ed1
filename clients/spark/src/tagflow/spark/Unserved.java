package tagflow.spark;

import com.fasterxml.jackson.databind.JsonNode;

/**
 * Tagflow will not do what was asked, and asking the same again is no use.
 *
 * <p>It is no {@code IOException}, which Spark could take for lost map output.
 */
final class Unserved extends Exception {
  private static final long serialVersionUID = 1;

  /** The plugin's own code, for a flow whose files Spark has given up. The coflow goes on. */
  static final String SOURCE_GONE = "gone";

  /** The plugin's own code, for flows that are not what Spark's map statuses describe. */
  static final String DAMAGED = "damaged";

  /** The API's code, or empty if the daemon gave no answer. */
  final String code;

  /** The host at fault, or null. */
  final Integer host;

  Unserved(String reason) {
    this(reason, "");
  }

  private Unserved(String reason, String code) {
    super(reason);
    this.code = code;
    host = null;
  }

  static Unserved sourceGone() {
    return new Unserved(Read.DROPPED, SOURCE_GONE);
  }

  static Unserved damaged(String reason) {
    return new Unserved(reason, DAMAGED);
  }

  /** From an error of the API. */
  Unserved(JsonNode error) {
    super(error.path("code").asText() + ": " + error.path("message").asText());
    code = error.path("code").asText();
    host = error.hasNonNull("host") ? error.get("host").asInt() : null;
  }

  /** Whether a complete coflow's bytes are gone for good. */
  boolean isLoss() {
    return code.matches("data_lost|released|lease_expired|expired|not_found|source_changed");
  }

  /** Whether another coflow may do better, if it leaves out any host at fault. */
  boolean endsCoflow() {
    return host != null || code.matches("data_lost|lease_expired|sealed|released|too_large");
  }
}
