package tagflow.spark;

import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.SparkPlugin;

/** Lets the driver and the executors agree on one coflow for each stage. */
public final class TagflowPlugin implements SparkPlugin {
  @Override
  public DriverPlugin driverPlugin() {
    return new DriverAgent();
  }

  @Override
  public ExecutorPlugin executorPlugin() {
    return new ExecutorAgent();
  }
}
