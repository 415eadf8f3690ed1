package tagflow.spark;

import java.util.Set;
import tagflow.spark.Messages.Server;
import tagflow.spark.Messages.Site;

/** Which addresses go with a lost host. The test bed cannot pass one from host to host. */
final class AddressCheck {
  private static final Executors EXECUTORS = new Executors();

  public static void main(String[] args) {
    start("a", 1, "10.0.0.1");
    start("b", 1, "10.0.0.2");
    start("c", 1, "10.0.0.2");
    start("d", 2, "10.0.0.3");
    expect(Set.of("10.0.0.1", "10.0.0.2"));
    EXECUTORS.onExit("a");
    start("e", 2, "10.0.0.1");
    expect(Set.of("10.0.0.2"));
    // Its outputs outlive it in a shuffle service.
    EXECUTORS.onExit("e");
    expect(Set.of("10.0.0.2"));
  }

  private static void start(String executor, int host, String address) {
    var server = new Server(address, 7337);
    EXECUTORS.update(new Site(executor, host, null, new String[0], 1, server, server), null, null);
  }

  private static void expect(Set<String> wanted) {
    Set<String> found = EXECUTORS.ownAddresses(EXECUTORS.sitesOn(1));
    if (!found.equals(wanted)) {
      throw new AssertionError("host 1 would take with it the outputs at " + found);
    }
  }
}
