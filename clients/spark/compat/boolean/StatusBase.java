package tagflow.spark;

import org.apache.spark.ShuffleStatus;
import org.apache.spark.scheduler.MapStatus;

/** For the versions of Spark whose {@link ShuffleStatus#addMapOutput} returns a boolean. */
abstract class StatusBase extends StatusCopy {
  StatusBase(ShuffleStatus like) {
    super(like);
  }

  abstract void onAdded(int index, MapStatus status);

  @Override
  public synchronized boolean addMapOutput(int index, MapStatus status) {
    boolean differs = super.addMapOutput(index, status);
    onAdded(index, status);
    return differs;
  }
}
