# mypy: disable-error-code="import-not-found"
"""Ordinary queries from Parquet to Parquet. Their later shuffles are not repeatable."""

from functools import cached_property
from pathlib import Path

from pyspark.sql import Column, DataFrame
from pyspark.sql import functions as f

from harness.row_jobs import RowJobs

SETTINGS = {
    "files.maxPartitionBytes": "12m",
    "adaptive.advisoryPartitionSizeInBytes": "8m",
    "autoBroadcastJoinThreshold": "1m",
}


def drawn(salt: int, below: int) -> Column:
    return f.pmod(f.xxhash64("event", f.lit(salt)), f.lit(below))


def text(column: str) -> Column:
    return f.sha2(f.col(column).cast("string"), 256)


class EtlJobs(RowJobs):
    @cached_property
    def _folder(self) -> Path:
        return Path.cwd() / f"tables-{self.spark.sparkContext.applicationId}"

    def _table(self, name: str) -> DataFrame:
        return self.spark.read.parquet(str(self._folder / name))

    def _save(self, name: str, rows: DataFrame) -> None:
        with self._sql_settings(SETTINGS):
            rows.write.mode("overwrite").parquet(str(self._folder / name))

    def make_tables(self, events: int) -> list[str]:
        """One event in twelve is there twice."""
        users = events // 6
        numbers = self.spark.range(0, events, 1, events // 100_000)
        rows = numbers.withColumn("event", f.col("id") % (events * 11 // 12))
        columns = {
            "user": drawn(1, users),
            "product": drawn(2, users // 2),
            "time": drawn(3, 30 * 86400),
            "cents": drawn(4, 100_000),
            "url": text("event"),
        }
        self._save("events", rows.withColumns(columns))
        people = self.spark.range(0, users, 1, 4).toDF("user")
        columns = {"group": f.col("user") % 50, "name": text("user")}
        self._save("users", people.withColumns(columns))
        return []

    def revenue(self) -> list[str]:
        newest = f.max(f.xxhash64("url", "name"))
        sums = f.sum("cents").alias("cents"), newest.alias("newest")
        self._save("result", self._joined().groupBy("product", "group").agg(*sums))
        return []

    def deduplicated(self) -> list[str]:
        once = self._table("events").dropDuplicates(["event"])
        self._save("result", once.join(self._table("users"), "user"))
        return []

    def _joined(self) -> DataFrame:
        return self._table("events").join(self._table("users"), "user")

    def dollars(self) -> list[str]:
        """The last digits of its sums follow the order of the rows, and are rounded off."""
        total = f.round(f.sum(f.col("cents") / 100), 2).alias("dollars")
        self._save("result", self._joined().groupBy("product", "name").agg(total))
        return []

    def baskets(self) -> list[str]:
        urls = f.sort_array(f.collect_list("url")).alias("urls")
        self._save("result", self._joined().groupBy("product").agg(urls))
        return []

    def medians(self) -> list[str]:
        columns = f.median("cents").alias("cents"), f.max("url").alias("url")
        self._save("result", self._joined().groupBy("product").agg(*columns))
        return []

    def result(self) -> list[str]:
        """The count and a sum of hashes of the last query's rows. Either twin's ID may be there."""
        rows = self._table("result").drop("id")
        return self._collect(rows.agg(f.count("*"), f.sum(f.hash(*rows.columns))))
