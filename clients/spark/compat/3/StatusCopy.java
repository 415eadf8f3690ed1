package tagflow.spark;

import org.apache.spark.ShuffleStatus;

/** For the versions of Spark whose {@link ShuffleStatus} takes three arguments. */
abstract class StatusCopy extends ShuffleStatus {
  StatusCopy(ShuffleStatus like) {
    super(
        like.mapStatuses().length,
        like.mergeStatuses().length,
        Fields.<Boolean>get(like, "bufferRacingMigrations"));
  }
}
