package tagflow.spark;

import org.apache.spark.ShuffleStatus;
import org.apache.spark.scheduler.MapStatus;

/** For the versions of Spark whose {@link ShuffleStatus#addMapOutput} returns a boolean. */
abstract class StatusBase extends StatusCopy {
  StatusBase(ShuffleStatus like) {
    super(like);
  }

  /** Spark offers an output. Running {@code list} lists it. */
  abstract void offer(int index, MapStatus status, Runnable list);

  @Override
  public boolean addMapOutput(int index, MapStatus status) {
    boolean[] differs = {false};
    offer(index, status, () -> differs[0] = super.addMapOutput(index, status));
    return differs[0];
  }
}
