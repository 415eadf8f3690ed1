package tagflow.spark;

import java.io.Serializable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.spark.rpc.RpcEndpointRef;
import tagflow.spark.Messages.Site;

/** What the driver knows of its executors. A site outlives its executor, as map outputs can. */
final class Executors {
  private record Known(long version, Site site) {}

  private final Map<String, Known> sites = new HashMap<>();
  private final Map<String, RpcEndpointRef> mailboxes = new HashMap<>();
  private long version;

  synchronized void update(Site site, RpcEndpointRef mailbox) {
    sites.put(site.executor(), new Known(++version, site));
    mailboxes.put(site.executor(), mailbox);
  }

  synchronized void onExit(String executor) {
    mailboxes.remove(executor);
  }

  synchronized long version() {
    return version;
  }

  synchronized List<Site> changedSince(long seen) {
    return sites.values().stream().filter(each -> each.version > seen).map(Known::site).toList();
  }

  /** How many hosts can run tasks. */
  synchronized int hosts() {
    var hosts = mailboxes.keySet().stream().map(executor -> sites.get(executor).site.host());
    return (int) hosts.distinct().count();
  }

  /** Returns false if the executor has gone. */
  synchronized boolean tell(String executor, Serializable message) {
    RpcEndpointRef mailbox = mailboxes.get(executor);
    if (mailbox != null) {
      mailbox.send(Wire.encode(message));
    }
    return mailbox != null;
  }

  synchronized void tellAll(Serializable message) {
    byte[] bytes = Wire.encode(message);
    mailboxes.values().forEach(mailbox -> mailbox.send(bytes));
  }
}
