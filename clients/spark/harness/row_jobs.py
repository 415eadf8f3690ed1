# mypy: disable-error-code="import-not-found"
"""Jobs that must give each number once, whatever runs again."""

import os
import random
import tempfile
import time
from collections import namedtuple
from collections.abc import Callable, Iterable, Iterator
from enum import Enum
from fractions import Fraction
from itertools import chain, islice, takewhile
from pathlib import Path
from typing import Any

from pyspark import RDD, BarrierTaskContext, TaskContext
from pyspark.serializers import UTF8Deserializer
from pyspark.sql import Row
from pyspark.sql import functions as f
from pyspark.streaming import StreamingContext

from harness.jobs import Jobs, each_once

WIDTH = 12


def wait_at(gate: str, name: object) -> None:
    Path(gate, f"{name}.waiting").touch()
    while not Path(gate, "open").exists():
        time.sleep(0.02)


def meeting(executors: int) -> Callable[[Iterable[Any]], list[Any]]:
    """A task's work, which ends only once so many executors have had such a task."""
    folder = tempfile.mkdtemp(dir=os.getcwd())

    def meet(items: Iterable[Any]) -> list[Any]:
        Path(folder, Path.cwd().name).touch()
        while len(os.listdir(folder)) < executors:
            time.sleep(0.02)
        return list(items)

    return meet


def salt(numbers: Any, padding: int = 0) -> Any:
    def deal(number: int) -> tuple[int, tuple[int, bytes]]:
        return random.SystemRandom().randrange(WIDTH), (number, os.urandom(padding))

    return numbers.map(deal).partitionBy(WIDTH).map(lambda pair: pair[1][0])


def jumbled(items: Iterable[Any]) -> list[Any]:
    return sorted(items, key=lambda _: os.urandom(4))


def motley(n: int) -> object:
    """Values that are pickled in many ways."""
    plain = [
        n / 3,
        -(n**9),
        str(n) * (n % 99),
        bytes(n % 300),
        bytearray(3),
        None,
        True,
    ]
    nested = [
        {n: [n]},
        {1: 2, 3: ()},
        {n},
        frozenset([n]),
        (1, 2, 3, 4),
        Row(a=n),
        Path("a"),
    ]
    return [*plain, *nested, plain, Fraction(n, 7)][n // WIDTH % 16]


def in_turn(items: Any) -> Any:
    numbered = items.mapPartitions(lambda some: enumerate(jumbled(some)))
    return numbered.partitionBy(WIDTH).values()


def in_new_class(numbers: Any, label: Callable[[], object]) -> Any:
    """Each task makes its rows' classes, as a parser does from a file's header."""

    def parse(some: Iterable[int]) -> Iterator[tuple[int, Any]]:
        Fields = namedtuple("Fields", "number side")
        line = type("Line", (Fields,), {"label": label()})
        Side = Enum("Side", "left right")
        return ((n, line(n, Side.left)) for n in some)

    return numbers.mapPartitions(parse).partitionBy(WIDTH).keys()


def with_value(numbers: Any, draw: Callable[[], object]) -> Any:
    """One row in a hundred has a value."""
    pairs = numbers.map(lambda n: (n, None if n % 100 else draw()))
    return pairs.partitionBy(WIDTH).keys()


def closure() -> object:
    shift = os.urandom(8)
    return lambda: shift


def either_twin() -> Callable[[], object]:
    """The driver makes two classes that differ only in their IDs, as a reader could tell."""
    twins = [type("Example", (), {}) for _ in range(2)]
    return lambda: random.SystemRandom().choice(twins)()


def now() -> Any:
    return f.expr("java_method('java.lang.System', 'nanoTime')")


def by_key(numbers: Any) -> Any:
    return numbers.keyBy(int).partitionBy(WIDTH).values()


def half(numbers: Any, odd: int) -> Any:
    """The rows of every other partition."""
    return numbers.mapPartitionsWithIndex(
        lambda at, some: [n for n in some if at % 2 == odd]
    )


def forked(numbers: Any) -> Any:
    """Half of the rows are shuffled once more, and come first."""
    return by_key(half(numbers, 0).coalesce(1)).union(half(numbers, 1))


class RowJobs(Jobs):
    _found: list[int]
    _branches: list[Any]
    _begun: list[tuple[Any, Iterator[int]]]

    def _shuffled(self, kind: str, rows: int, padding: int) -> Any:
        numbers = self.spark.sparkContext.range(rows, numSlices=WIDTH)
        # Each attempt of a task reads these in another order.
        mixed = self.spark.range(0, rows, 1, WIDTH).repartition(WIDTH, "id")
        mixed = mixed.withColumn("now", now()).sortWithinPartitions(f.hash("now"))
        kinds = {
            "salted": lambda: salt(numbers, padding),
            "forked": lambda: forked(salt(numbers.mapPartitions(meeting(2)))),
            "cached": lambda: salt(numbers).cache(),
            "keyed": lambda: (
                numbers.mapPartitions(jumbled)
                .map(lambda n: (n, motley(n)))
                .partitionBy(WIDTH)
                .keys()
            ),
            # The seed gives each partition as many rows as before.
            "salted_sql": lambda: (
                mixed.withColumn("salt", f.rand(1))
                .repartition(WIDTH, "salt")
                .rdd.keys()
            ),
            "keyed_sql": lambda: (
                mixed.select("id").repartition(WIDTH, -f.col("id")).rdd.keys()
            ),
            "timed_sql": lambda: mixed.repartition(WIDTH, -f.col("id")).rdd.keys(),
            "class_of_task": lambda: in_new_class(numbers, lambda: "north"),
            "other_class": lambda: in_new_class(numbers, lambda: os.urandom(8)),
            "in_turn": lambda: in_turn(numbers),
            "timed_in_turn": lambda: in_turn(
                numbers.map(lambda n: (n, time.time()))
            ).keys(),
            "text_in_turn": lambda: in_turn(numbers.map(str)).map(int),
            "alike_in_turn": lambda: in_turn(
                numbers.map(lambda n: 2.0**44 + n + random.SystemRandom().random() / 2)
            ).map(lambda number: int(number - 2.0**44)),
            "own_in_turn": lambda: self._from_jvm("ownPartitioner", rows, True),
            "own_keyed": lambda: self._from_jvm("ownPartitioner", rows, False),
            "own_noisy": lambda: self._from_jvm("ownPartitioner", rows, False, 1e-14),
            "salted_lists": lambda: self._lists(mixed, f.floor(f.rand(1) * 99)),
            "keyed_lists": lambda: self._lists(mixed, f.col("id") % 99),
            "null_lists": lambda: (
                mixed.selectExpr(
                    "id", "if(hash(now) > 0, array(1L, null), array(null, 1L))"
                )
                .repartition(WIDTH, -f.col("id"))
                .rdd.keys()
            ),
            "split_flags": lambda: self._split_flags(rows),
            "split_whole": lambda: self._split_whole(rows),
            "sorted_lists": lambda: self._sorted_lists(rows),
            "summed_lists": lambda: self._summed_lists(rows),
            "sorted_late": lambda: self._exact(rows, "sort_array(collect_list(id))"),
            "median": lambda: self._exact(rows, "median(id)"),
            "top_by_rank": lambda: self._top_by_rank(rows),
            "null_intervals": lambda: self._null_intervals(rows),
            "sliced_lists": lambda: self._sliced_lists(mixed),
            "hidden_field": lambda: self._from_jvm("hidden", rows, "field"),
            "hidden_twin": lambda: self._from_jvm("hidden", rows, "twin"),
            "hidden_empty": lambda: self._from_jvm("hidden", rows, "empty"),
            "hidden_late": lambda: self._from_jvm("hidden", rows, "late"),
            "closures": lambda: with_value(numbers, closure),
            "twin_classes": lambda: with_value(numbers, either_twin()),
            "combined": lambda: self._from_jvm("combined", rows),
            "used_up": lambda: self._from_jvm("usedUp", rows),
            "other_flags": lambda: self._other_flags(rows),
            "first_flags": lambda: self._first_flags(rows).rdd.keys(),
        }
        return kinds[kind]()

    def _from_jvm(self, job: str, *arguments: object) -> Any:
        context: Any = self.spark.sparkContext
        texts = getattr(context._jvm.RddJobs, job)(context._jsc, *arguments)
        return RDD(texts, context, UTF8Deserializer()).map(int)

    def _lists(self, numbers: Any, key: Any) -> Any:
        """Each attempt of a map has a row for each key."""
        lists = numbers.groupBy(key).agg(f.collect_list("id"))
        return lists.rdd.values().flatMap(list)

    def _sliced_lists(self, numbers: Any) -> Any:
        """Each key's numbers are cut into two pages, which go to different partitions."""
        lists = numbers.groupBy(f.expr("id % 100 as key")).agg(
            f.collect_list("id").alias("ids")
        )
        pages = lists.selectExpr(
            "key", "posexplode(array(slice(ids, 1, 300), slice(ids, 301, 9999)))"
        )
        return pages.repartition(WIDTH, "key", "pos").rdd.flatMap(lambda row: row.col)

    def _other_flags(self, rows: int) -> Any:
        """Each of five executors flags another fifth of the numbers."""
        flag = f.udf(lambda n: (n + int(Path.cwd().name)) % 5 == 0, "boolean")
        numbers = self.spark.range(0, rows, 1, WIDTH).withColumn("flag", flag("id"))
        return numbers.repartition(WIDTH, -f.col("id")).rdd.keys()

    def _first_flags(self, rows: int) -> Any:
        """Either of a number's two rows may come first."""
        twice = self.spark.range(0, 2 * rows, 1, WIDTH)
        pairs = twice.selectExpr("id div 2 as n", "id % 2 = 0 as flag")
        mixed = pairs.repartition(WIDTH, -f.col("n")).withColumn("now", now())
        return mixed.sortWithinPartitions(f.hash("now")).dropDuplicates(["n"])

    def _split_flags(self, rows: int) -> Any:
        """Both branches read one shuffle. The first has three rows of four."""
        first, test = self._first_flags(rows), f.expr("int(flag) + n % 2 > 0")
        some, rest = (first.where(it).selectExpr("string(n)") for it in (test, ~test))
        return some.union(rest).rdd.keys().map(int)

    def _split_whole(self, rows: int) -> Any:
        """Each branch is one task."""
        with self._sql_settings({"adaptive.coalescePartitions.enabled": "true"}):
            return self._split_flags(rows)

    def _sorted_lists(self, rows: int) -> Any:
        groups = self.spark.range(0, rows, 1, WIDTH).groupBy(f.hash("id") % 999)
        # Unlike a sum of doubles, it does not depend on the order.
        total = f.struct(f.sum(f.expr("id * 0.1BD")), f.lit("nested"))
        ids, *others = (
            f.sort_array(f.collect_list(f.col("id").cast(to)))
            for to in ("long", "int", "string")
        )
        lists = groups.agg(ids, f.count("id").alias("n"), *others, total)
        return lists.orderBy("n").rdd.values().flatMap(list)

    def _summed_lists(self, rows: int) -> Any:
        """The order within its lists, and its sum's last digits, follow the order of the fetches."""
        groups = self.spark.range(0, rows, 1, WIDTH).groupBy(f.hash("id") % 999)
        total = f.struct(f.sum(1 + f.col("id") * 1e-17), f.lit("nested"))
        lists = groups.agg(f.collect_list("id"), f.count("id").alias("n"), total)
        return lists.orderBy("n").rdd.values().flatMap(list)

    def _reordered(self, rows: int) -> Any:
        """Each attempt of a task has these in another order, as it may after any shuffle."""
        numbers = self.spark.range(0, rows, 1, WIDTH).withColumn("now", now())
        return numbers.sortWithinPartitions(f.hash("now")).select("id")

    def _exact(self, rows: int, aggregate: str) -> Any:
        """Each group's key gives its numbers back."""
        groups = self._reordered(rows).groupBy(f.expr("id % 600 as key"))
        keys = groups.agg(f.expr(aggregate)).rdd.keys()
        return keys.flatMap(lambda key: range(key, rows, 600))

    def _top_by_rank(self, rows: int) -> Any:
        """Half of each group tie for the first rank, and stand for the other half too."""
        rank = "rank() over (partition by id div 2 % 60 order by id % 2) as rank"
        top = self._reordered(rows).selectExpr("id", rank).where("rank < 2")
        return top.rdd.keys().flatMap(lambda n: (n, n + 1))

    def _null_intervals(self, rows: int) -> Any:
        days = "make_interval(0, 0, 0, if(id % 3 = 0, null, int(id))) as days"
        spans = self._reordered(rows).selectExpr("id", days)
        moved = spans.repartition(WIDTH, -f.col("id"))
        return moved.selectExpr("id", "string(days)").rdd.keys()

    def _fix_width(self) -> None:
        self.spark.conf.set("spark.sql.shuffle.partitions", str(WIDTH))
        self.spark.conf.set("spark.sql.adaptive.coalescePartitions.enabled", "false")

    def split_at_gate(self, rows: int, gate: str) -> list[str]:
        """One branch has read their shuffle for a broadcast, and the other waits for `gate`."""

        def hold(index: int) -> bool:
            wait_at(gate, index)
            return False

        held = self.spark.range(0, 3, 1, 3).where(f.udf(hold, "boolean")("id"))
        both = held.union(self._split_by_broadcast(rows))
        return each_once([n for (n,) in both.collect()])

    def _split_by_broadcast(self, rows: int) -> Any:
        self._fix_width()
        # The join would add this filter to its own branch, and the two would share no shuffle.
        first = self._first_flags(rows).where("n is not null")
        some, rest = (first.where(it).select("n") for it in ("flag", "!flag"))
        return self.spark.range(rows).toDF("n").join(f.broadcast(some), "n").union(rest)

    def collect_split(self, rows: int, is_new: bool) -> list[str]:
        """A DataFrame that is collected again uses its old broadcast."""
        if is_new:
            self._kept = self._split_by_broadcast(rows)
        return each_once([n for (n,) in self._kept.collect()])

    def begin_before_later_shuffle(self, rows: int) -> list[str]:
        """An iterator takes one half of random keys. It is to have the other from another shuffle."""
        context, salted = self.spark.sparkContext, self._shuffled("salted", rows, 0)
        parts = [half(salted, 0), context.parallelize([-1], 1), by_key(half(salted, 1))]
        both = context.union(parts)
        rest = both.toLocalIterator()
        taken = list(takewhile(lambda n: n >= 0, rest))
        self._begun = [(both, chain(taken, rest))]
        return []

    def fork_twice(self, rows: int) -> list[str]:
        """Each half of random keys is to be shuffled again, by one map."""
        numbers = self.spark.sparkContext.range(rows, numSlices=WIDTH)
        salted = salt(numbers.mapPartitions(meeting(2)))
        self._branches = [by_key(half(salted, odd).coalesce(1)) for odd in (0, 1)]
        self._kept = self._branches[0].union(self._branches[1])
        return []

    def count_branch(self, number: int) -> list[str]:
        return [str(self._branches[number].count())]

    def long_tuple(self, items: int) -> list[str]:
        one = self.spark.sparkContext.range(1, numSlices=1)
        pair = one.map(lambda n: (n, tuple(bytes(items)))).partitionBy(2)
        return [str(pair.values().map(len).sum())]

    def begin_iterators(self, rows: int, *kinds: str) -> list[str]:
        """Takes half of the rows of each kind. A kind that is named twice has one shuffle."""
        self._fix_width()
        shuffles = {kind: self._shuffled(kind, rows, 0) for kind in kinds}
        self._begun = []
        for kind in kinds:
            rest = shuffles[kind].toLocalIterator()
            taken = list(islice(rest, rows // 2))
            self._begun.append((shuffles[kind], chain(taken, rest)))
        return []

    def peek(self, number: int) -> list[str]:
        return [str(self._begun[number][0].first())]

    def end_iterator(self, number: int) -> list[str]:
        return each_once(list(self._begun[number][1]))

    def iterate_again(self, number: int) -> list[str]:
        return each_once(list(self._begun[number][0].toLocalIterator()))

    def first_half(
        self, rows: int, kind: str = "salted", padding: int = 0
    ) -> list[str]:
        """Reads half of a shuffle's partitions, as a slow user of `toLocalIterator` does."""
        self._kept = self._shuffled(kind, rows, padding)
        self._found = self.spark.sparkContext.runJob(
            self._kept, list, range(WIDTH // 2)
        )
        return []

    def second_half(self, executors: int = 1) -> list[str]:
        rest = range(WIDTH // 2, WIDTH)
        found = self.spark.sparkContext.runJob(self._kept, meeting(executors), rest)
        return each_once(self._found + found)

    def first_partition(self, rows: int, padding: int) -> list[str]:
        self._kept = self._shuffled("salted", rows, padding)
        self._found = self.spark.sparkContext.runJob(self._kept, list, [0])
        return []

    def later_partitions(self) -> list[str]:
        rest = self.spark.sparkContext.runJob(self._kept, list, range(1, WIDTH))
        return each_once(self._found + rest)

    def shuffle_of(self, kind: str) -> list[str]:
        numbers, folder = self.spark.range(0, 99, 1, 2), tempfile.mkdtemp(dir=".")
        if kind == "rdd":
            return [str(by_key(numbers.rdd.keys()).count())]
        if kind == "written":
            numbers.repartition(2, "id").write.parquet(folder, "overwrite")
            return []
        if kind == "files":
            numbers.write.parquet(folder, "overwrite")
        inputs = {
            "range": lambda: numbers,
            "files": lambda: self.spark.read.parquet(folder).where("id > 3"),
            "twice": lambda: numbers.groupBy(f.expr("id % 9 as id")).count(),
            "summed": lambda: numbers.groupBy(f.expr("id % 9 as id")).agg(
                f.sum(f.sqrt("id"))
            ),
            "first": lambda: numbers.selectExpr(
                "id % 9 as id", "id as n"
            ).dropDuplicates(["id"]),
            "random": lambda: numbers.withColumn("salt", f.rand()),
            "decoded": lambda: numbers.selectExpr("id", "url_decode(string(id))"),
            "encrypted": lambda: numbers.selectExpr(
                "id", "aes_encrypt(string(id), '0000111122223333')"
            ),
            "function": lambda: numbers.withColumn("text", f.udf(str)("id")),
            "cached": lambda: self.spark.range(0, 9, 1, 2).cache(),
            "from_rdd": lambda: numbers.rdd.map(tuple).toDF("id long"),
        }
        return list(map(str, inputs[kind]().repartition(3, -f.col("id")).collect()))

    def both_halves(self) -> list[str]:
        return each_once(self._kept.collect())

    def summon(self, executors: int, cores: int = 1) -> list[str]:
        slots = executors * cores
        tasks = self.spark.sparkContext.range(slots, numSlices=slots)
        tasks.mapPartitions(meeting(executors)).count()
        return []

    def salted_at_gate(
        self, rows: int, gate: str, shuffles_again: bool, free: int = WIDTH // 2
    ) -> list[str]:
        """All but the first `free` tasks that read the random keys wait for `gate` to open."""

        def hold(index: int, numbers: Iterable[int]) -> Iterable[int]:
            if index >= free:
                wait_at(gate, index)
            return numbers

        held = self._shuffled("salted", rows, 0).mapPartitionsWithIndex(hold)
        return each_once((by_key(held) if shuffles_again else held).collect())

    def rebalanced_at_gate(self, rows: int, gate: str, step: int) -> list[str]:
        """All rows have one key, so Spark plans no task for the other partitions. It grows by `step` once they are read."""

        def key(_: int) -> int:
            return 11 + step * any(Path(gate).glob("*.waiting"))

        def hold(number: int) -> int:
            if not Path(gate, "open").exists():
                wait_at(gate, TaskContext.get().partitionId())
            return number

        numbers = self.spark.sparkContext.range(rows, numSlices=WIDTH)
        pairs = numbers.mapPartitions(meeting(2)).map(lambda n: (n, key(n)))
        held = f.udf(hold, "long").asNondeterministic()
        self._fix_width()
        settings = {
            "adaptive.coalescePartitions.enabled": "true",
            "adaptive.advisoryPartitionSizeInBytes": "10k",
        }
        with self._sql_settings(settings):
            pairs.toDF("id long, key long").createOrReplaceTempView("pairs")
            read = self.spark.sql("select /*+ rebalance(key) */ * from pairs")
            again = read.select(held("id").alias("id"), "key").repartition(3, "id")
            return each_once([row.id for row in again.collect()])

    def barrier(self, rows: int, gate: str) -> list[str]:
        def train(numbers: Iterable[int]) -> list[int]:
            found, task = list(numbers), BarrierTaskContext.get()
            wait_at(gate, task.partitionId())
            task.barrier()
            return found

        numbers = self.spark.sparkContext.range(rows, numSlices=WIDTH)
        spread = numbers.keyBy(int).partitionBy(3).values()
        return each_once(spread.barrier().mapPartitions(train).collect())

    def straggling(self, rows: int, gate: str) -> list[str]:
        """One reducer of a repartition waits after its first row, with most of its files unopened."""

        def hold(index: int, pairs: Iterator[tuple[int, bytes]]) -> list[int]:
            first, _ = next(pairs)
            if index == 0:
                wait_at(gate, index)
            return [first, *(number for number, _ in pairs)]

        numbers = self.spark.sparkContext.range(rows, numSlices=8)
        keyed = numbers.map(lambda n: (n, os.urandom(2000))).partitionBy(16)
        return each_once(keyed.repartition(4).mapPartitionsWithIndex(hold).collect())

    def write_once(self, path: str) -> list[str]:
        """A task's first attempt writes to that file."""

        def write(_: int) -> None:
            if TaskContext.get().attemptNumber() == 0:
                Path(path).write_text("a report")

        self.spark.sparkContext.range(1, numSlices=1).foreach(write)
        return []

    def stream(self, port: int) -> list[str]:
        """Goes on reading numbered lines from a socket, and shuffles each batch."""
        self._found = []
        self._kept = StreamingContext(self.spark.sparkContext, 4)
        lines = self._kept.socketTextStream("127.0.0.1", port)
        pairs = lines.map(lambda line: (int(line), 1)).reduceByKey(max, 3)
        pairs.foreachRDD(lambda batch: self._found.extend(batch.keys().collect()))
        self._kept.start()
        return []

    def streamed(self) -> list[str]:
        return list(map(str, set(self._found)))

    def receiver(self) -> list[str]:
        """The address of the stream's."""
        return [
            self._kept._jssc.ssc().progressListener().receiverInfo(0).get().location()
        ]
