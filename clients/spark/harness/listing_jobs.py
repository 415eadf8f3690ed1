# mypy: disable-error-code="import-not-found"
"""Jobs that offer Spark's list of outputs what it must not take, or that outlive the list."""

import json
import os
import tempfile
import threading
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from pyspark import TaskContext
from pyspark.sql import functions as f

from harness.etl_jobs import EtlJobs
from harness.jobs import each_once
from harness.row_jobs import WIDTH, by_key, meeting, salt, wait_at


def is_first(gate: str) -> bool:
    """True for one task, which leaves its host's address at the gate."""
    try:
        Path(gate, "host").symlink_to(os.environ["SPARK_LOCAL_IP"])
    except FileExistsError:
        return False
    return True


def open_once(gate: str, is_time: Callable[[], bool]) -> None:
    """The driver opens the gate, once a task waits there and the test holds."""

    def watch() -> None:
        while not (os.listdir(gate) and is_time()):
            time.sleep(0.05)
        Path(gate, "open").touch()

    threading.Thread(target=watch, daemon=True).start()


class ListingJobs(EtlJobs):
    def with_straggler(
        self, rows: int, doomed: str, late: str, others: str, last: str
    ) -> list[str]:
        """One map with random keys waits at `late`, on another host than `doomed`.

        The last result waits until that has ended.
        """

        def has_ended() -> bool:
            tracker = self.spark.sparkContext._jsc.sc().statusTracker()
            busy = [
                it.host() for it in tracker.getExecutorInfos() if it.numRunningTasks()
            ]
            return (
                Path(late, "open").exists() and os.readlink(f"{late}/host") not in busy
            )

        def hold_map(index: int, some: Iterable[int]) -> list[int]:
            found = list(some)
            is_late = os.environ["SPARK_LOCAL_IP"] != doomed and is_first(late)
            wait_at(late if is_late else others, index)
            return found

        def hold_result(index: int, some: Iterable[int]) -> list[int]:
            found = list(some)
            if index == WIDTH - 1:
                wait_at(last, index)
            return found

        numbers = self.spark.sparkContext.range(rows, numSlices=WIDTH)
        keyed = by_key(numbers.mapPartitions(meeting(3)))
        self._kept = salt(keyed.mapPartitionsWithIndex(hold_map))
        self._kept = self._kept.mapPartitionsWithIndex(hold_result)
        open_once(last, has_ended)
        return self.both_halves()

    def first_half_again(self) -> list[str]:
        self._found = self.spark.sparkContext.runJob(
            self._kept, list, range(WIDTH // 2)
        )
        return []

    def salted_and_keyed(self, rows: int, gate: str) -> list[str]:
        """Once the gate is armed, one map of the second shuffle waits there."""

        def hold(index: int, some: Iterable[int]) -> list[int]:
            found = list(some)
            if Path(gate, "armed").exists():
                Path(gate, f"{index}.read").touch()
                if is_first(gate):
                    wait_at(gate, index)
            return found

        numbers = self.spark.sparkContext.range(rows, numSlices=WIDTH)
        salted = salt(numbers.mapPartitions(meeting(3))).mapPartitions(meeting(3))
        self._kept = by_key(salted.mapPartitionsWithIndex(hold))
        return self.both_halves()

    def cache_and_clean(self, rows: int) -> list[str]:
        """The first cache has random keys, and the second fixed ones."""
        numbers = self.spark.sparkContext.range(rows, numSlices=WIDTH)
        self._branches = [salt(numbers).cache(), by_key(numbers).cache()]
        for cached in self._branches:
            cached.mapPartitions(meeting(3)).count()
            cached.cleanShuffleDependencies(blocking=True)
        return []

    def collect_branch(self, number: int) -> list[str]:
        return each_once(self._branches[number].collect())

    def number_rows(self, rows: int) -> list[str]:
        """Two RDDs with random keys, each with its indexes."""
        context: Any = self.spark.sparkContext
        make = context._jvm.RddJobs.saltedAndIndexes
        self._branches = [make(context._jsc, rows) for _ in range(2)]
        context.setCheckpointDir(tempfile.mkdtemp(dir=os.getcwd()))
        return []

    def store_and_collect_indexes(self, number: int, how: str) -> list[str]:
        numbers, indexes = self._branches[number]
        getattr(numbers, how)()
        numbers.count()
        return each_once(json.loads(indexes.collect().toString()))

    def begin_forgetful(self, rows: int, gate: str) -> list[str]:
        context: Any = self.spark.sparkContext
        numbers, held = context._jvm.RddJobs.saltedAndForgetful(
            context._jsc, rows, gate
        )
        self._branches = [numbers, ThreadPoolExecutor().submit(held.collect)]
        return []

    def end_forgetful(self) -> list[str]:
        return each_once(json.loads(self._branches[1].result().toString()))

    def begin_swerving(self, rows: int, gate: str) -> list[str]:
        context: Any = self.spark.sparkContext
        make = context._jvm.RddJobs.swervingWithLateList
        self._kept = make(context._jsc, rows, gate)
        return []

    def end_swerving(self) -> list[str]:
        return each_once(json.loads(self._kept.collect().toString()))

    def first_batch(self, rows: int, gate: str) -> list[str]:
        """A stream counts numbers by a random key. Partition 0 of its store leaves its host at the gate.

        The first three tasks of the stage after the store wait there until the batch ends.
        """

        def mark(index: int, some: Iterable[Any]) -> Iterable[Any]:
            if index == 0:
                is_first(gate)
            return some

        def hold(index: int, some: Iterable[Any]) -> Iterable[Any]:
            if not Path(gate, f"{index}.waiting").exists():
                wait_at(gate, index)
            return some

        def add_up(frame: Any, _: int) -> None:
            dealt = frame.rdd.mapPartitionsWithIndex(mark).repartition(3)
            found = dealt.mapPartitionsWithIndex(hold).collect()
            self._found = [sum(it[column] for it in found) for column in (1, 2)]

        folder = Path(f"{gate}.input")
        folder.mkdir()
        for part in range(WIDTH):
            lines = (f"{it}\n" for it in range(part, rows, WIDTH))
            (folder / str(part)).write_text("".join(lines))
        key = f.expr("right(reflect('java.lang.Math', 'random'), 2)")
        numbers = self.spark.readStream.schema("n long").csv(str(folder))
        counts = numbers.groupBy(key.alias("key")).agg(f.count("n"), f.sum("n"))
        sink = counts.writeStream.outputMode("complete").foreachBatch(add_up)
        self._kept = sink.option("checkpointLocation", f"{gate}.state").start()
        self._kept.processAllAvailable()
        return []

    def empty_batch(self, gate: str) -> list[str]:
        """Gives the sums of the store."""
        Path(f"{gate}.input", "none").write_text("\n")
        self._kept.processAllAvailable()
        return [str(tuple(self._found))]

    def written(self, rows: int, gate: str) -> list[str]:
        """Rows go to two tasks that write files, or to the first alone once that has committed."""

        def choose(number: int) -> int:
            # Spark hashes 2 to partition 0, and 0 to partition 1.
            return 2 if number % 2 or Path(gate, "0.waiting").exists() else 0

        key = f.udf(choose, "int").asNondeterministic()("id").alias("key")
        dealt = (
            self.spark.range(0, rows, 1, WIDTH).select("id", key).repartition(2, "key")
        )
        held = f.reflect(f.lit("RddJobs"), f.lit("waitAfterCommit"), f.lit(gate), "id")
        dealt.select("id", held.alias("held")).write.parquet(f"{gate}.output")
        found = self.spark.read.parquet(f"{gate}.output").collect()
        return each_once([it.id for it in found])

    def limited(self, gate: str, grows: bool) -> list[str]:
        """Its plan drops the limit, while a shuffle of 60 rows waits for the other branch."""

        def is_due(number: int) -> bool:
            return number % 100 == 0 or grows and Path(gate, "open").exists()

        def hold(_: int) -> bool:
            wait_at(gate, 0)
            return False

        due, held = (f.udf(it, "boolean").asNondeterministic() for it in (is_due, hold))
        now = f.udf(lambda _: time.time(), "double").asNondeterministic()("id")
        some = self.spark.range(0, 6000, 1, WIDTH).where(due("id")).select("id", now)
        slow = self.spark.range(0, 1, 1, 1).where(held("id")).select("id", now)
        both = some.repartition(6, "id").limit(100).union(slow.repartition(2))
        return [str(len(both.collect()))]

    def finds_nothing(self, gate: str) -> list[str]:
        """No map gives a row. One waits until the other executors have left. The rest fail once."""

        def is_alone() -> bool:
            # The driver has one too.
            managers = self.spark.sparkContext._jsc.sc().getExecutorMemoryStatus()
            return bool(managers.size() <= 2)

        def search(index: int, _: Iterable[int]) -> list[int]:
            if index == 0:
                wait_at(gate, index)
            elif TaskContext.get().attemptNumber() == 0:
                raise ValueError("a planned failure")
            return []

        numbers = self.spark.sparkContext.range(WIDTH, numSlices=WIDTH)
        found = numbers.mapPartitions(meeting(3)).mapPartitionsWithIndex(search)
        open_once(gate, is_alone)
        return each_once(by_key(found).collect())
