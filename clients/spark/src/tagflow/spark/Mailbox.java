package tagflow.spark;

import java.util.function.Consumer;
import org.apache.spark.rpc.RpcEndpoint;
import org.apache.spark.rpc.RpcEnv;
import scala.PartialFunction;
import scala.runtime.AbstractPartialFunction;
import scala.runtime.BoxedUnit;

/** Where an executor hears from the driver. Spark gives plugins only the other direction. */
record Mailbox(RpcEnv rpcEnv, Consumer<Object> reader) implements RpcEndpoint {
  @Override
  public PartialFunction<Object, BoxedUnit> receive() {
    return reading(reader);
  }

  static PartialFunction<Object, BoxedUnit> reading(Consumer<Object> reader) {
    return new AbstractPartialFunction<>() {
      @Override
      public boolean isDefinedAt(Object message) {
        return true;
      }

      @Override
      public BoxedUnit apply(Object message) {
        reader.accept(Wire.decode(message));
        return BoxedUnit.UNIT;
      }
    };
  }
}
