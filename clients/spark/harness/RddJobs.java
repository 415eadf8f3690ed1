import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;
import org.apache.spark.HashPartitioner;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.MapOutputTrackerWorker;
import org.apache.spark.Partitioner;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.rdd.ShuffledRDD;
import org.apache.spark.scheduler.MapStatus;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerJobStart;
import org.apache.spark.serializer.KryoSerializer;
import org.apache.spark.util.TaskCompletionListener;
import scala.Product;
import scala.Tuple2;
import scala.concurrent.duration.Duration;

/** Jobs on JVM RDDs, whose shuffles combine and sort in the reader as no SQL or Python job does. */
public final class RddJobs {
  private static final int MAPS = 6;
  private static final int MANY = 102;
  private static final int GATED_RECORDS_PER_MAP = 600;

  private static JavaPairRDD<Integer, Long> kept;
  private static JavaPairRDD<Integer, byte[]> keptMany;
  private static JavaRDD<Long> fickle;
  private static JavaPairRDD<Integer, Long> dealt;

  private static JavaPairRDD<Integer, Long> pairs(JavaSparkContext spark, int salt) {
    return spark
        .parallelize(IntStream.range(0, MAPS).boxed().toList(), MAPS)
        .flatMapToPair(
            map -> {
              var random = new SplittableRandom(100 * salt + map);
              return IntStream.range(0, 5000)
                  .mapToObj(i -> new Tuple2<>(random.nextInt(3000), random.nextLong(1 << 30)))
                  .iterator();
            });
  }

  /** One of each kind of shuffle dependency. */
  public static String operators(JavaSparkContext spark) {
    var combined = pairs(spark, 1).reduceByKey(Long::sum, 5);
    var grouped =
        pairs(spark, 2)
            .groupByKey(4)
            .mapValues(all -> StreamSupport.stream(all.spliterator(), false).count());
    return lines(combined.join(grouped, 3).sortByKey(false, 4).collect());
  }

  /** The same, while a listener blocks the queue that the plugin's shares. */
  public static String unheard(JavaSparkContext spark) {
    var done = new CompletableFuture<Void>();
    spark
        .sc()
        .addSparkListener(
            new SparkListener() {
              @Override
              public void onJobStart(SparkListenerJobStart job) {
                done.join();
              }
            });
    try {
      return operators(spark);
    } finally {
      done.complete(null);
    }
  }

  public static String first(JavaSparkContext spark) {
    return pairs(spark, 5).groupByKey(200).take(1).size() + " row";
  }

  /** Gives back a host's executor, by the call that dynamic allocation makes. */
  public static String retire(JavaSparkContext spark, String host) {
    var managers = spark.env().blockManager().master().getMemoryStatus().keysIterator();
    var executor = managers.find(manager -> manager.host().equals(host)).get().executorId();
    return "killed: " + spark.sc().killExecutor(executor);
  }

  /** The first attempt of one reducer throws, and that of another hangs until it is killed. */
  public static String unruly(JavaSparkContext spark, boolean misbehave) {
    return sortedLines(
        pairs(spark, 3)
            .reduceByKey(Long::sum, 8)
            .mapPartitions(
                records -> {
                  TaskContext task = TaskContext.get();
                  if (misbehave && task.attemptNumber() == 0 && task.partitionId() == 0) {
                    throw new IllegalStateException("a planned failure");
                  }
                  if (misbehave && task.attemptNumber() == 0 && task.partitionId() == 1) {
                    Thread.sleep(600_000);
                  }
                  return records;
                })
            .collect());
  }

  /**
   * Like {@link #reread}, but each attempt of a map gives its rows other keys. The first attempt of
   * one throws half-way, and that of another is slow enough to be overtaken.
   */
  public static String fickle(JavaSparkContext spark, boolean misbehave) {
    if (fickle == null) {
      fickle =
          pairs(spark, 6)
              .mapToPair(
                  record -> {
                    TaskContext task = TaskContext.get();
                    if (misbehave && task.attemptNumber() == 0 && record._1() % 100 == 0) {
                      if (task.partitionId() == 0) {
                        throw new IllegalStateException("a planned failure");
                      }
                      Thread.sleep(task.partitionId() == 1 ? 2000 : 0);
                    }
                    return new Tuple2<>(record._1() + (int) task.taskAttemptId(), record._2());
                  })
              .partitionBy(new HashPartitioner(37))
              .values();
    }
    return sortedLines(fickle.collect());
  }

  /** Like {@link #reread}, with a repartition after a shuffle, which Spark calls indeterminate. */
  public static String dealt(JavaSparkContext spark) {
    if (dealt == null) {
      dealt = pairs(spark, 7).partitionBy(new HashPartitioner(MAPS)).repartition(5);
    }
    return sortedLines(dealt.collect());
  }

  private static final class InTurn extends Partitioner {
    private final boolean hasState;
    private int asked;

    InTurn(boolean hasState) {
      this.hasState = hasState;
    }

    @Override
    public int numPartitions() {
      return 12;
    }

    @Override
    public int getPartition(Object key) {
      return (hasState ? asked++ : ((Boxed) key).number) % numPartitions();
    }
  }

  /** Its hash differs in each JVM. */
  private static final class Boxed implements Serializable {
    final int number;

    Boxed(int number) {
      this.number = number;
    }
  }

  /** Each attempt of a map has its numbers in another order, and a partitioner deals them. */
  public static JavaRDD<String> ownPartitioner(JavaSparkContext spark, int rows, boolean hasState) {
    return ownPartitioner(spark, rows, hasState, 0);
  }

  /** Each row's double is off by up to {@code noise}, anew in each attempt. */
  public static JavaRDD<String> ownPartitioner(
      JavaSparkContext spark, int rows, boolean hasState, double noise) {
    return spark
        .parallelize(IntStream.range(0, rows).boxed().toList(), 12)
        .mapPartitionsToPair(
            numbers -> {
              List<Tuple2<Boxed, Double>> pairs = new ArrayList<>();
              numbers.forEachRemaining(
                  n -> pairs.add(new Tuple2<>(new Boxed(n), 0.1 + Math.random() * noise)));
              Collections.shuffle(pairs);
              return pairs.iterator();
            })
        .partitionBy(new InTurn(hasState))
        .map(pair -> Integer.toString(pair._1().number));
  }

  /** A map keeps whichever of a number's two rows comes first. Each is read by one branch. */
  public static JavaRDD<String> combined(JavaSparkContext spark, int rows) {
    JavaPairRDD<Integer, Boolean> chosen =
        spark
            .parallelize(IntStream.range(0, rows).boxed().toList(), 12)
            .flatMapToPair(
                n -> {
                  var both = Arrays.asList(new Tuple2<>(n, true), new Tuple2<>(n, false));
                  Collections.shuffle(both);
                  return both.iterator();
                })
            .reduceByKey((first, second) -> first, 6);
    var rest = chosen.filter(pair -> !pair._2()).keys();
    return chosen.filter(Tuple2::_2).keys().union(rest).map(Object::toString);
  }

  /** Like a case class with a field outside its constructor. */
  private static class Visit implements Product, Serializable {
    double draw;

    @Override
    public int productArity() {
      return 0;
    }

    @Override
    public Object productElement(int field) {
      throw new IndexOutOfBoundsException(field);
    }

    @Override
    public boolean canEqual(Object other) {
      return false;
    }
  }

  private static final class Twin extends Visit {}

  private static Object drawn(String kind) {
    var visit = new Visit();
    boolean heads = Math.random() < 0.5;
    visit.draw = heads ? 1 : 0;
    return switch (kind) {
      case "field" -> visit;
      case "twin" -> heads ? new Visit() : new Twin();
      case "empty" -> heads ? null : new double[0];
      default -> new double[1];
    };
  }

  /** Each attempt gives the numbers other values. A "late" one is set once all are handed on. */
  public static JavaRDD<String> hidden(JavaSparkContext spark, int rows, String kind) {
    return spark
        .parallelize(IntStream.range(0, rows).boxed().toList(), 12)
        .mapPartitionsToPair(
            numbers -> {
              List<Tuple2<Integer, Object>> pairs = new ArrayList<>();
              numbers.forEachRemaining(n -> pairs.add(new Tuple2<>(n, drawn(kind))));
              if (kind.equals("late")) {
                // The writer has the first row by the time that it asks for the last.
                double[] first = (double[]) pairs.get(0)._2();
                return pairs.stream().peek(pair -> setIfLast(first, pair, pairs)).iterator();
              }
              return pairs.iterator();
            })
        .partitionBy(new HashPartitioner(12))
        .map(pair -> pair._1().toString());
  }

  private static void setIfLast(double[] value, Object pair, List<?> pairs) {
    if (pair == pairs.get(pairs.size() - 1)) {
      value[0] = Math.random();
    }
  }

  private static JavaRDD<Integer> salted(JavaSparkContext spark, int rows) {
    return spark
        .parallelize(IntStream.range(0, rows).boxed().toList(), 12)
        .keyBy(n -> (int) (Math.random() * 12))
        .partitionBy(new HashPartitioner(12))
        .values();
  }

  /** Numbering its rows takes a job that counts them, and the counts stay. */
  public static List<JavaRDD<?>> saltedAndIndexes(JavaSparkContext spark, int rows) {
    // Spark 4 would count the shuffle's own RDD, but for the filter.
    var numbers = salted(spark, rows).filter(n -> true);
    return List.of(numbers, numbers.zipWithIndex().values());
  }

  /**
   * The second is one task that reads the same shuffle as the first. Half-way it waits at {@code
   * gate}, and its executor then forgets its lists of outputs, as when any task misses one.
   */
  public static List<JavaRDD<?>> saltedAndForgetful(JavaSparkContext spark, int rows, String gate) {
    var numbers = salted(spark, rows);
    JavaRDD<Integer> held =
        numbers.mapPartitionsWithIndex(
            (index, some) -> {
              List<Integer> found = new ArrayList<>();
              some.forEachRemaining(found::add);
              if (index == 5) {
                Path host = Path.of(System.getenv("SPARK_LOCAL_IP"));
                Files.createSymbolicLink(Path.of(gate, "host"), host);
                waitAt(gate);
                lists().clear();
              }
              return found.iterator();
            },
            false);
    // Spark ends every job that is computed from the RDD of one that has failed.
    return List.of(numbers.filter(n -> true), held.coalesce(1));
  }

  /**
   * A map's rows go to partition 1, or to partition 0 once the gate is open. One task reads both.
   * For the first, its executor has the list of outputs from before this returned, as if Spark's
   * answer had come after the next epoch.
   */
  public static JavaRDD<Integer> swervingWithLateList(JavaSparkContext spark, int rows, String gate)
      throws Exception {
    var pairs =
        spark
            .parallelize(IntStream.range(0, rows).boxed().toList(), 12)
            .keyBy(n -> Files.exists(Path.of(gate, "open")) ? 0 : 1)
            .partitionBy(new HashPartitioner(2));
    // This runs the maps, and reads none of them.
    var shuffle = (ShuffleDependency<?, ?, ?>) pairs.rdd().dependencies().head();
    spark.sc().submitMapStage(shuffle).ready(Duration.Inf(), null);
    var master = (MapOutputTrackerMaster) spark.env().mapOutputTracker();
    MapStatus[] old = master.shuffleStatuses().apply(0).withMapStatuses(MapStatus[]::clone);
    JavaRDD<Integer> late =
        spark
            .parallelize(List.of(0), 1)
            .filter(
                n -> {
                  lists().put(0, old);
                  return false;
                });
    JavaRDD<Integer> forgetful =
        pairs
            .values()
            .mapPartitions(
                some -> {
                  lists().clear();
                  return some;
                });
    return late.union(forgetful).coalesce(1);
  }

  private static scala.collection.mutable.Map<Object, MapStatus[]> lists() {
    return ((MapOutputTrackerWorker) SparkEnv.get().mapOutputTracker()).mapStatuses();
  }

  /** For SQL. Until the gate is open, the task waits there once it has committed its files. */
  public static String waitAfterCommit(String gate, long number) {
    if (number < 2) {
      TaskCompletionListener wait =
          task -> {
            try {
              Files.writeString(Path.of(gate, task.partitionId() + ".waiting"), "");
              waitAt(gate);
            } catch (Exception e) {
              throw new IllegalStateException(e);
            }
          };
      TaskContext.get().addTaskCompletionListener(wait);
    }
    return "";
  }

  /** Makes the calls of a rollback and of a migration, for the application's first map. */
  public static String undoRollback(JavaSparkContext spark) {
    var numbers = salted(spark, 99);
    numbers.count();
    var tracker = (MapOutputTrackerMaster) spark.env().mapOutputTracker();
    tracker.unregisterAllMapAndMergeOutput(0);
    tracker.updateMapOutput(0, 0, spark.env().blockManager().blockManagerId());
    return tracker.getNumAvailableOutputs(0) + " maps stayed, " + numbers.count() + " rows";
  }

  /** It gives its items only once, and cannot be serialized. */
  private static final class Cursor extends AbstractCollection<Integer> {
    private final Iterator<Integer> items;

    Cursor(int item) {
      items = List.of(item).iterator();
    }

    @Override
    public Iterator<Integer> iterator() {
      return items;
    }

    @Override
    public int size() {
      return 1;
    }
  }

  /** Each number is in a {@link Cursor} until its map combines it. */
  public static JavaRDD<String> usedUp(JavaSparkContext spark, int rows) {
    return spark
        .parallelize(IntStream.range(0, rows).boxed().toList(), 12)
        .mapToPair(n -> new Tuple2<>(n, new Cursor(n)))
        .aggregateByKey(0, 12, (sum, more) -> more.stream().reduce(sum, Integer::sum), Integer::sum)
        .map(pair -> pair._2().toString());
  }

  /** Reads the same map outputs each time it is called. */
  public static String reread(JavaSparkContext spark) {
    if (kept == null) {
      kept = pairs(spark, 4).partitionBy(new HashPartitioner(6));
    }
    return sortedLines(kept.collect());
  }

  /**
   * One reducer reads blocks far larger than any buffer. {@code depth} records into its last but
   * one, it creates the file "reached" in {@code gate}, and waits for the file "open".
   */
  public static String gated(JavaSparkContext spark, int depth, String gate) {
    return sortedLines(
        spark
            .parallelize(IntStream.range(0, MAPS).boxed().toList(), MAPS)
            .flatMapToPair(RddJobs::noise)
            .partitionBy(new HashPartitioner(1))
            .mapPartitions(
                records -> {
                  List<String> seen = new ArrayList<>();
                  while (records.hasNext()) {
                    var record = records.next();
                    seen.add(record._1() + " " + Arrays.hashCode(record._2()));
                    if (seen.size() == (MAPS - 2) * GATED_RECORDS_PER_MAP + depth) {
                      waitAt(gate);
                    }
                  }
                  return seen.iterator();
                })
            .collect());
  }

  private static void waitAt(String gate) throws Exception {
    Files.writeString(Path.of(gate, "reached"), "");
    while (!Files.exists(Path.of(gate, "open"))) {
      Thread.sleep(20);
    }
  }

  /**
   * Most blocks are tiny or empty, but the last partition's are too large for an executor to pack
   * at once. Its reader waits at {@code gate}, unless that is empty, inside its last flow.
   */
  public static String uneven(JavaSparkContext spark, boolean kryo, String gate) {
    return digests(unevenPairs(spark, kryo, 30), gate);
  }

  /** Like {@link #reread}, with enough maps and tasks for packs. */
  public static String rereadMany(JavaSparkContext spark) {
    if (keptMany == null) {
      keptMany = unevenPairs(spark, true, 1);
    }
    return digests(keptMany, "");
  }

  /** Has packs. Each task that has input waits at {@code gate} once that has begun to come. */
  public static String held(JavaSparkContext spark, String gate) {
    return digests(
        unevenPairs(spark, true, 1)
            .mapPartitionsToPair(
                records -> {
                  if (records.hasNext()) {
                    waitAt(gate);
                  }
                  return records;
                }),
        "");
  }

  private static JavaPairRDD<Integer, byte[]> unevenPairs(
      JavaSparkContext spark, boolean kryo, int largeRecords) {
    var pairs =
        spark
            .parallelize(IntStream.range(0, MANY).boxed().toList(), MANY)
            .flatMapToPair(
                map -> {
                  var random = new SplittableRandom(map);
                  List<Tuple2<Integer, byte[]>> records = new ArrayList<>();
                  for (int i = 0; i < 100 + largeRecords; i++) {
                    byte[] bytes = new byte[i < 100 ? 20 : 10_000];
                    random.nextBytes(bytes);
                    records.add(new Tuple2<>(i < 100 ? random.nextInt(5, 90) : MANY - 1, bytes));
                  }
                  return records.iterator();
                })
            .partitionBy(new HashPartitioner(MANY));
    if (kryo) {
      ((ShuffledRDD<?, ?, ?>) pairs.rdd()).setSerializer(new KryoSerializer(spark.getConf()));
    }
    return pairs;
  }

  private static String digests(JavaPairRDD<Integer, byte[]> pairs, String gate) {
    return lines(
        pairs
            .mapPartitions(
                records -> {
                  long count = 0;
                  long sum = 0;
                  while (records.hasNext()) {
                    var record = records.next();
                    sum += record._1() + Arrays.hashCode(record._2());
                    if (++count == MANY * 25 && !gate.isEmpty()) {
                      waitAt(gate);
                    }
                  }
                  return List.of(count + " " + sum).iterator();
                })
            .collect());
  }

  private static Iterator<Tuple2<Integer, byte[]>> noise(int map) {
    var random = new SplittableRandom(map);
    return IntStream.range(0, GATED_RECORDS_PER_MAP)
        .mapToObj(
            i -> {
              byte[] bytes = new byte[10_000];
              random.nextBytes(bytes);
              return new Tuple2<>(map * GATED_RECORDS_PER_MAP + i, bytes);
            })
        .iterator();
  }

  private static String lines(List<?> rows) {
    return String.join("\n", rows.stream().map(Object::toString).toList());
  }

  private static String sortedLines(List<?> rows) {
    return lines(rows.stream().map(Object::toString).sorted().toList());
  }
}
