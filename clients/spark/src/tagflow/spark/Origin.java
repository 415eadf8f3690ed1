package tagflow.spark;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.UserDefinedExpression;
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateFunction;
import org.apache.spark.sql.catalyst.expressions.objects.Invoke;
import org.apache.spark.sql.catalyst.expressions.objects.StaticInvoke;
import org.apache.spark.sql.catalyst.plans.logical.Command;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.SQLExecution;
import org.apache.spark.sql.execution.UnsafeRowSerializer;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import org.apache.spark.sql.types.DoubleType$;
import org.apache.spark.sql.types.ObjectType;

/**
 * On the driver: what is known of a shuffle's maps when a job defines them.
 *
 * @param isRepeatable they read no shuffle or cache, and belong to a query that runs only Spark's
 *     own deterministic code on files or constants. Any other map could give other rows next time
 * @param priority the job's, or null for the tenant's usual one
 */
record Origin(boolean isRepeatable, Integer priority) {
  static final Origin UNKNOWN = new Origin(false, null);

  /** By name, since not every Spark has them all. A step that is missing here costs only time. */
  private static final Set<String> PLAIN_STEPS =
      Set.of(
          ("Aggregate CollectMetrics Expand Filter Generate GlobalLimit HiveTableRelation Join"
                  + " LocalLimit LocalRelation Offset OneRowRelation Project Range RebalancePartitions"
                  + " Repartition RepartitionByExpression Sample Sort Subquery Union Window"
                  + " WindowGroupLimit WriteFiles")
              .split(" "));

  private static final Pattern SPARKS_OWN =
      Pattern.compile("org\\.apache\\.spark\\.(unsafe|sql\\.(catalyst|execution))\\.");

  /** Spark calls these deterministic, but they draw an IV or a sample. */
  private static final Pattern RANDOM = Pattern.compile("[aA]esEncrypt|\\.Kll|\\.ApproxTopK");

  private static final Set<String> COMMUTATIVE = Set.of("Average", "Count", "Max", "Min", "Sum");

  /** On the thread that defines the shuffle, which has its job's properties. */
  static Origin of(ShuffleDependency<?, ?, ?> shuffle) {
    SparkContext spark = shuffle.rdd().context();
    String query = spark.getLocalProperty(SQLExecution.EXECUTION_ID_KEY());
    var execution = query == null ? null : SQLExecution.getQueryExecution(Long.parseLong(query));
    boolean isRepeatable =
        execution != null
            && shuffle.serializer() instanceof UnsafeRowSerializer
            && isPlain(execution.optimizedPlan())
            && Caches.withinStage(List.of(shuffle.rdd())).stream().noneMatch(Origin::isDerived);
    return new Origin(isRepeatable, priority(spark));
  }

  private static boolean isDerived(RDD<?> rdd) {
    return rdd.getStorageLevel().isValid()
        || rdd.dependencies().exists(ShuffleDependency.class::isInstance);
  }

  private static boolean isPlain(LogicalPlan query) {
    return !query.exists(step -> !isPlainStep(step) || step.subqueries().exists(q -> !isPlain(q)));
  }

  private static boolean isPlainStep(LogicalPlan step) {
    boolean isKnown =
        PLAIN_STEPS.contains(step.nodeName())
            || step instanceof Command && step.children().nonEmpty()
            || step instanceof LogicalRelation table && table.relation() instanceof HadoopFsRelation;
    return isKnown && !step.expressions().exists(Origin::mayVary);
  }

  /** An expression calls itself deterministic unless its author has said otherwise. */
  private static boolean mayVary(Expression value) {
    return !value.deterministic() || value.exists(part -> !isTrusted(part));
  }

  private static boolean isTrusted(Expression part) {
    String code = part.getClass().getName();
    if (part instanceof StaticInvoke call) {
      code = call.staticObject().getName() + "." + call.functionName();
    } else if (part instanceof Invoke call
        && call.targetObject().dataType() instanceof ObjectType target) {
      code = target.cls().getName() + "." + call.functionName();
    }
    return !(part instanceof UserDefinedExpression)
        && SPARKS_OWN.matcher(code).lookingAt()
        && !RANDOM.matcher(code).find()
        && !(part instanceof AggregateFunction aggregate && followsOrder(aggregate));
  }

  /** Where a map spills depends on its neighbours' memory, and decides the order of its merges. */
  private static boolean followsOrder(AggregateFunction aggregate) {
    return !COMMUTATIVE.contains(aggregate.nodeName())
        || aggregate.aggBufferSchema().existsRecursively(DoubleType$.MODULE$::equals);
  }

  /** The stages that read the shuffle warn of one that is no number. */
  private static Integer priority(SparkContext spark) {
    String own = spark.getLocalProperty(Settings.PRIORITY);
    String text = (own == null ? spark.conf().get(Settings.PRIORITY, "") : own).strip();
    return text.matches("[-+]?\\d") ? Integer.valueOf(text) : null;
  }
}
