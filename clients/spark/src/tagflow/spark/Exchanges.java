package tagflow.spark;

import java.util.Map;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.SparkConf;
import org.apache.spark.rdd.MapPartitionsRDD;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.ColumnarRule;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.sparkproject.guava.collect.MapMaker;
import scala.runtime.AbstractFunction1;
import scala.runtime.BoxedUnit;

/**
 * On the driver: notes which of Spark SQL's shuffles {@link Columns#pinsRows pin their rows}. A
 * columnar rule is the one extension that sees every final plan. This one changes none.
 */
public final class Exchanges extends AbstractFunction1<SparkSessionExtensions, BoxedUnit> {
  private static final Logger LOG = LoggerFactory.getLogger(Exchanges.class);
  private static final String EXTENSIONS = "spark.sql.extensions";

  /** By the identity of its partitioning, which is all that a shuffle keeps of its plan. */
  private static final Map<Object, Boolean> PINNED = new MapMaker().weakKeys().makeMap();

  static void install(SparkConf conf) {
    String others = conf.get(EXTENSIONS, "");
    if (!others.contains(Exchanges.class.getName())) {
      conf.set(EXTENSIONS, Exchanges.class.getName() + (others.isEmpty() ? "" : "," + others));
    }
  }

  static boolean pinsRows(ShuffleDependency<?, ?, ?> shuffle) {
    return shuffle != null
        && shuffle.rdd() instanceof MapPartitionsRDD<?, ?> dealer
        && Fields.captured(Fields.get(dealer, "f")).anyMatch(it -> PINNED.getOrDefault(it, false));
  }

  @Override
  public BoxedUnit apply(SparkSessionExtensions extensions) {
    extensions.injectColumnar(
        session ->
            new ColumnarRule() {
              @Override
              public Rule<SparkPlan> postColumnarTransitions() {
                return new Survey();
              }
            });
    return BoxedUnit.UNIT;
  }

  private static final class Survey extends Rule<SparkPlan> {
    @Override
    public SparkPlan apply(SparkPlan plan) {
      var columns = new Columns();
      try {
        plan.foreachUp(step -> note(step, columns));
      } catch (Exception | StackOverflowError e) {
        LOG.warn("Cannot read a plan, so its maps must give the same rows if they run again", e);
      }
      return plan;
    }

    private static BoxedUnit note(SparkPlan step, Columns columns) {
      if (step instanceof ShuffleExchangeExec each) {
        PINNED.merge(each.outputPartitioning(), columns.pinsRows(each), Boolean::logicalAnd);
      }
      return BoxedUnit.UNIT;
    }
  }
}
