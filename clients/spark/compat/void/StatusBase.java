package tagflow.spark;

import org.apache.spark.ShuffleStatus;
import org.apache.spark.scheduler.MapStatus;

/** For the versions of Spark whose {@link ShuffleStatus#addMapOutput} returns nothing. */
abstract class StatusBase extends StatusCopy {
  StatusBase(ShuffleStatus like) {
    super(like);
  }

  abstract void onAdded(int index, MapStatus status);

  @Override
  public synchronized void addMapOutput(int index, MapStatus status) {
    super.addMapOutput(index, status);
    onAdded(index, status);
  }
}
