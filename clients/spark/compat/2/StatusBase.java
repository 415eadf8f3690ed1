package tagflow.spark;

import org.apache.spark.ShuffleStatus;

/** For the versions of Spark whose {@link ShuffleStatus} takes two arguments. */
class StatusBase extends ShuffleStatus {
  StatusBase(ShuffleStatus like) {
    super(like.mapStatuses().length, like.mergeStatuses().length);
  }
}
