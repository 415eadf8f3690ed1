package tagflow.spark;

import org.apache.spark.ShuffleStatus;
import org.apache.spark.scheduler.MapStatus;

/** For the versions of Spark whose {@link ShuffleStatus#addMapOutput} returns nothing. */
abstract class StatusBase extends StatusCopy {
  StatusBase(ShuffleStatus like) {
    super(like);
  }

  /** Spark offers an output. Running {@code list} lists it. */
  abstract void offer(int index, MapStatus status, Runnable list);

  @Override
  public void addMapOutput(int index, MapStatus status) {
    offer(index, status, () -> super.addMapOutput(index, status));
  }
}
