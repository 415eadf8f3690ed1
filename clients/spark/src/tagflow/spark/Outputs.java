package tagflow.spark;

import java.util.function.Predicate;
import org.apache.spark.ShuffleStatus;
import org.apache.spark.scheduler.MapStatus;
import org.apache.spark.storage.BlockManagerId;

/** On the driver: Spark's list of a shuffle's map outputs, which tells a ledger what it drops. */
final class Outputs extends StatusBase {
  final Ledger ledger;

  Outputs(ShuffleStatus like, Ledger ledger) {
    super(like);
    this.ledger = ledger;
  }

  @Override
  public void removeOutputsOnHost(String host) {
    lose(address -> address.host().equals(host));
  }

  @Override
  public void removeOutputsOnExecutor(String executor) {
    lose(address -> address.executorId().equals(executor));
  }

  private void lose(Predicate<BlockManagerId> isLost) {
    MapStatus[] maps = withMapStatuses(MapStatus[]::clone);
    for (int index = 0; index < maps.length; index++) {
      if (maps[index] != null && isLost.test(maps[index].location())) {
        removeMapOutput(index, maps[index].location());
        ledger.add(new Ledger.Dropped(maps[index].mapId(), maps[index].location().executorId()));
      }
    }
  }

  void close() {
    ledger.alertReaders();
  }
}
