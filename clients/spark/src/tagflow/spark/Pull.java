package tagflow.spark;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import tagflow.spark.Messages.Failure;

/** Adds a read's batches to its stage's coflow, and gives their flows. */
final class Pull extends SavedFlows {
  final List<Batch.Flow> flows = new ArrayList<>();

  private final int receiver;

  /** Their answers wait, so that the task can first start other reads and use its local blocks. */
  private final List<Daemon.Call> adds = new ArrayList<>();

  Pull(Router router, List<Batch> batches) {
    super(router, batches.get(0).coflow(), false);
    receiver = batches.get(0).receiver();
    for (Batch batch : batches) {
      adds.add(daemon.begin("PUT", coflow, "/batches/" + batch.number(), batch.manifest()));
      for (int i = 0; i < batch.flows().size(); i++) {
        expect(batch.number(), i, flows.size());
        flows.add(batch.flows().get(i));
      }
    }
  }

  @Override
  public int next() throws Unserved {
    if (!adds.isEmpty()) {
      String stalled = router.agent.whyStalled(coflow);
      if (stalled != null) {
        throw new Unserved(stalled);
      }
      awaitAdds();
    }
    return super.next();
  }

  private void awaitAdds() throws Unserved {
    long start = System.nanoTime();
    long json = 0;
    long flowsInAll = 0;
    try {
      for (Daemon.Call add : adds) {
        json += add.json.length;
        flowsInAll = Math.max(flowsInAll, add.answer().path("flows").asLong());
      }
    } catch (Unserved e) {
      if (e.code.isEmpty()) {
        // A daemon that is cut off answers probes, and no coflow hears of it to call it silent.
        router.agent.links().noteCut(receiver, e.getMessage());
      }
      throw e;
    } finally {
      router.countWait(start);
    }
    adds.clear();
    // The coflow's other flows are taken to be like these.
    if (flowsInAll * json / flows.size() > router.agent.settings().manifestBytes()) {
      router.agent.noteFailure(router.read.task(), Failure.full(coflow));
    }
  }

  @Override
  Unserved hopeless() {
    Whereabouts whereabouts = router.whereabouts();
    Predicate<Batch.Flow> isDropped = flow -> flow.hasMap(whereabouts::isDropped);
    Predicate<Batch.Flow> isGone = flow -> flow.hasMap(whereabouts::hasLostSource);
    List<Batch.Flow> left = unstarted().stream().map(flows::get).toList();
    // Orphans can wait, so the flows that are on their way are not asked for twice.
    if (left.stream().anyMatch(isDropped) || left.stream().allMatch(isGone)) {
      return Unserved.sourceGone();
    }
    String reason = whyStuck();
    return reason == null ? null : new Unserved(reason);
  }

  /** Why no other flow can be expected, or null while one of their senders is in use. */
  private String whyStuck() {
    String reason = router.agent.whyStalled(coflow);
    if (reason != null) {
      // The status does not say whose flows are at fault. A trial soon clears the others.
      for (int i : unstarted()) {
        router.agent.links().noteCut(flows.get(i).sender().host(), reason);
      }
      return reason;
    } else if (router.agent.isSettled(coflow) && overdue() != null) {
      return overdue().getMessage();
    }
    for (int i : unstarted()) {
      reason = router.agent.whyShunned(flows.get(i).sender().host());
      if (reason == null) {
        return router.agent.whyShunned(receiver);
      }
    }
    return reason;
  }

  @Override
  public void close() {
    adds.forEach(Daemon.Call::close);
    super.close();
  }
}
