package tagflow.spark;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.CallMethodViaReflection;
import org.apache.spark.sql.catalyst.expressions.ExprId;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Nondeterministic;
import org.apache.spark.sql.catalyst.expressions.UserDefinedExpression;
import org.apache.spark.sql.catalyst.expressions.WindowExpression;
import org.apache.spark.sql.execution.ExpandExec;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.GenerateExec;
import org.apache.spark.sql.execution.LimitExec;
import org.apache.spark.sql.execution.LocalTableScanExec;
import org.apache.spark.sql.execution.RangeExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.TakeOrderedAndProjectExec;
import org.apache.spark.sql.execution.UnionExec;
import org.apache.spark.sql.execution.adaptive.AdaptiveSparkPlanExec;
import org.apache.spark.sql.execution.adaptive.QueryStageExec;
import org.apache.spark.sql.execution.aggregate.BaseAggregateExec;
import org.apache.spark.sql.execution.columnar.InMemoryTableScanExec;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2ScanExecBase;
import org.apache.spark.sql.execution.exchange.BroadcastExchangeExec;
import org.apache.spark.sql.execution.exchange.ReusedExchangeExec;
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec;
import org.apache.spark.sql.execution.joins.BaseJoinExec;
import org.apache.spark.sql.execution.python.EvalPythonExec;

/** Reads from a query's plan how its columns can differ when a task runs again on the same input. */
final class Columns {
  /** From the best to the worst. What is not known here is the worst. */
  private enum Kind {
    /** A function of stored columns. */
    FIXED,
    /** Each row's value is right by itself, as with {@code first} or a user's function. */
    LOOSE,
    /** It may depend on the row's place, as with {@code rand} or {@code row_number}. */
    UNKNOWN
  }

  private final Map<SparkPlan, List<Kind>> known = new IdentityHashMap<>();

  /** Whether each row of the input is sure to count once, in any mixture of attempts. */
  boolean pinsRows(ShuffleExchangeExec exchange) {
    SparkPlan input = exchange.child();
    return exchange.outputPartitioning() instanceof Expression keys
        && kind(keys, byId(input.output(), input), Kind.UNKNOWN) == Kind.FIXED
        && !kinds(input).contains(Kind.UNKNOWN);
  }

  /** In the order of its output. */
  private List<Kind> kinds(SparkPlan step) {
    if (!known.containsKey(step)) {
      known.put(step, derive(step));
    }
    return known.get(step);
  }

  private List<Kind> derive(SparkPlan step) {
    List<Attribute> output = list(step.output());
    if (isStored(step)) {
      return Collections.nCopies(output.size(), Kind.FIXED);
    } else if (step instanceof QueryStageExec stage) {
      return kinds(stage.plan());
    } else if (step instanceof ReusedExchangeExec reused) {
      return kinds(reused.child());
    } else if (step instanceof AdaptiveSparkPlanExec adaptive) {
      return kinds(adaptive.executedPlan());
    }
    List<SparkPlan> inputs = list(step.children());
    if (step instanceof LimitExec
        || step instanceof TakeOrderedAndProjectExec
        || inputs.stream().anyMatch(input -> kinds(input).contains(Kind.UNKNOWN))) {
      // It may choose other rows.
      return Collections.nCopies(output.size(), Kind.UNKNOWN);
    } else if (step instanceof UnionExec) {
      return IntStream.range(0, output.size())
          .mapToObj(column -> worst(inputs.stream().map(input -> kinds(input).get(column))))
          .toList();
    }
    Map<ExprId, Kind> columns = new HashMap<>();
    inputs.forEach(input -> columns.putAll(byId(input.output(), input)));
    if (step instanceof InMemoryTableScanExec cache) {
      columns.putAll(byId(cache.relation().output(), cache.relation().cachedPlan()));
    } else if (step instanceof ExpandExec expand) {
      var rows = list(expand.projections()).stream().map(Columns::list).toList();
      return IntStream.range(0, output.size())
          .mapToObj(at -> worst(rows.stream().map(row -> kind(row.get(at), columns, Kind.UNKNOWN))))
          .toList();
    }
    if (step instanceof BaseJoinExec) {
      // Other keys pair a row with others, whose stored columns then differ too.
      Kind pairing = used(step, columns);
      columns.replaceAll((id, kind) -> worst(Stream.of(kind, pairing)));
    }
    Kind made = made(step, columns);
    for (Expression each : list(step.expressions())) {
      if (each instanceof Alias alias) {
        columns.put(alias.exprId(), kind(alias, columns, made));
      }
    }
    return output.stream().map(column -> kind(column, columns, made)).toList();
  }

  /** Any difference in a shuffle that does not pin its rows makes it another input. */
  private boolean isStored(SparkPlan step) {
    return step instanceof FileSourceScanExec
        || step instanceof DataSourceV2ScanExecBase
        || step instanceof RangeExec
        || step instanceof LocalTableScanExec
        || step instanceof BroadcastExchangeExec
        || step instanceof ShuffleExchangeExec exchange && !pinsRows(exchange);
  }

  /** Of the columns that a step makes with no expression of their own. */
  private static Kind made(SparkPlan step, Map<ExprId, Kind> columns) {
    if (step instanceof BaseAggregateExec || step instanceof EvalPythonExec) {
      return worst(Stream.of(used(step, columns), Kind.LOOSE));
    }
    return step instanceof GenerateExec ? used(step, columns) : Kind.UNKNOWN;
  }

  private static Kind used(SparkPlan step, Map<ExprId, Kind> columns) {
    return worst(list(step.expressions()).stream().map(each -> kind(each, columns, Kind.FIXED)));
  }

  private static Kind kind(Expression value, Map<ExprId, Kind> columns, Kind otherwise) {
    if (value instanceof Attribute column) {
      return columns.getOrDefault(column.exprId(), otherwise);
    }
    Kind kind = Kind.FIXED;
    if (value instanceof UserDefinedExpression || value instanceof CallMethodViaReflection) {
      kind = Kind.LOOSE;
    } else if (value instanceof Nondeterministic || value instanceof WindowExpression) {
      return Kind.UNKNOWN;
    }
    for (Expression part : list(value.children())) {
      kind = Collections.max(List.of(kind, kind(part, columns, otherwise)));
    }
    return kind;
  }

  private Map<ExprId, Kind> byId(scala.collection.Seq<Attribute> names, SparkPlan step) {
    Map<ExprId, Kind> columns = new HashMap<>();
    var kinds = kinds(step).iterator();
    list(names).forEach(name -> columns.put(name.exprId(), kinds.next()));
    return columns;
  }

  private static Kind worst(Stream<Kind> kinds) {
    return kinds.max(Comparator.naturalOrder()).orElse(Kind.FIXED);
  }

  private static <T> List<T> list(scala.collection.Seq<T> items) {
    List<T> list = new ArrayList<>();
    items.foreach(list::add);
    return list;
  }
}
