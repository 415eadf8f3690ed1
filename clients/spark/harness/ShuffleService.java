import java.util.List;
import org.apache.spark.network.TransportContext;
import org.apache.spark.network.shuffle.ExternalBlockHandler;
import org.apache.spark.network.util.MapConfigProvider;
import org.apache.spark.network.util.TransportConf;

/** Spark's external shuffle service on the addresses given. A worker's own would take them all. */
public final class ShuffleService {
  public static void main(String[] addresses) throws Exception {
    var conf = new TransportConf("shuffle", MapConfigProvider.EMPTY);
    for (String address : addresses) {
      new TransportContext(conf, new ExternalBlockHandler(conf, null))
          .createServer(address, 7337, List.of());
    }
    System.err.println("listening");
    Thread.currentThread().join();
  }
}
