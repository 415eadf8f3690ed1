package tagflow.spark;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.spark.rpc.RpcEndpointRef;
import tagflow.spark.Messages.Server;
import tagflow.spark.Messages.Site;

/** What the driver knows of its executors. A site outlives its executor, as map outputs can. */
final class Executors {
  static final String DRIVER = "driver";

  private record Known(long version, Site site) {}

  private final Map<String, Known> sites = new HashMap<>();
  private final Map<String, RpcEndpointRef> mailboxes = new HashMap<>();
  private final Map<String, RpcEndpointRef> desks = new HashMap<>();
  private long version;

  synchronized void update(Site site, RpcEndpointRef mailbox, RpcEndpointRef desk) {
    Known before = sites.put(site.executor(), new Known(++version, site));
    mailboxes.put(site.executor(), mailbox);
    desks.put(site.executor(), desk);
    if (before != null && site.host() != null) {
      // Its daemon is back. The others would hear of that only when they next join a stage.
      tellAll(site);
    }
  }

  synchronized void onExit(String executor) {
    mailboxes.remove(executor);
    desks.remove(executor);
  }

  synchronized RpcEndpointRef desk(String executor) throws Unserved {
    if (!isRunning(executor)) {
      throw new Unserved("executor " + executor + " has gone");
    }
    return desks.get(executor);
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

  synchronized boolean isRunning(String executor) {
    return mailboxes.containsKey(executor);
  }

  synchronized Site site(String executor) {
    return sites.get(executor).site;
  }

  synchronized List<Site> running() {
    return mailboxes.keySet().stream().map(this::site).toList();
  }

  /** Null if it has no daemon. */
  synchronized Integer hostOf(String executor) {
    return sites.containsKey(executor) ? sites.get(executor).site.host() : null;
  }

  /** In the order that they were reported. */
  synchronized List<Site> sitesOn(Integer host) {
    var known = sites.values().stream().filter(each -> host.equals(each.site.host()));
    return known.sorted(Comparator.comparingLong(Known::version)).map(Known::site).toList();
  }

  /** Those that no other executor has had. One can pass to a host whose outputs must stay. */
  synchronized Set<String> ownAddresses(List<Site> some) {
    Set<String> addresses = new HashSet<>();
    some.forEach(site -> addresses.add(site.server().host()));
    var others = sites.values().stream().map(Known::site).filter(site -> !some.contains(site));
    others.forEach(site -> addresses.remove(site.server().host()));
    return addresses;
  }

  /** Every block server that should answer for these executors. */
  synchronized Set<Server> servers(List<Site> some) {
    Set<Server> servers = new HashSet<>();
    for (Site site : some) {
      if (isRunning(site.executor())) {
        servers.add(site.server());
      }
      if (!site.service().equals(site.server())) {
        servers.add(site.service());
      }
    }
    return servers;
  }

  /** Some executors, on different hosts that have a daemon which is not silent. */
  synchronized List<String> witnesses(int suspect, Set<Integer> silent, int count) {
    Map<Integer, String> byHost = new HashMap<>();
    mailboxes.keySet().forEach(executor -> byHost.put(hostOf(executor), executor));
    byHost.keySet().removeIf(host -> host == null || host == suspect || silent.contains(host));
    List<String> chosen = new ArrayList<>(byHost.values());
    // Neighbours in number tend to share a rack, and so a fate.
    Collections.shuffle(chosen);
    return chosen.subList(0, Math.min(count, chosen.size()));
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
