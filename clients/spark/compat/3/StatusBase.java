package tagflow.spark;

import org.apache.spark.ShuffleStatus;
import org.apache.spark.scheduler.MapStatus;

/** For the versions of Spark whose {@link ShuffleStatus} takes three arguments. */
abstract class StatusBase extends ShuffleStatus {
  StatusBase(ShuffleStatus like) {
    super(
        like.mapStatuses().length,
        like.mergeStatuses().length,
        Fields.<Boolean>get(like, "bufferRacingMigrations"));
  }

  abstract void onAdded(int index, MapStatus status);

  @Override
  public synchronized boolean addMapOutput(int index, MapStatus status) {
    boolean differs = super.addMapOutput(index, status);
    onAdded(index, status);
    return differs;
  }
}
