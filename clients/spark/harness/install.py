# mypy: disable-error-code="import-not-found"
"""Builds or fetches what a run needs, under target/."""

import argparse
import fcntl
import json
import os
import shutil
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace
from importlib import resources
from pathlib import Path

import duckdb

HOME = Path(__file__).resolve().parent.parent
TARGET = HOME / "target"
VERSIONS = ["4.3.0", "3.5.10"]


@dataclass(frozen=True)
class Spark:
    version: str
    home: Path
    plugin: Path
    job_classes: Path
    # Every JVM's class path starts with this, and it takes these options.
    first_jars: str = ""
    java_options: str = ""


@contextmanager
def alone() -> Iterator[None]:
    """Another run may be starting too."""
    with (TARGET / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield


def is_stale(products: list[Path], sources: list[Path]) -> bool:
    times = [each.stat().st_mtime if each.exists() else 0 for each in products]
    return any(each.stat().st_mtime > min(times, default=0) for each in sources)


@alone()
def spark(version: str) -> Spark:
    plugin = TARGET / f"tagflow-spark-{version}.jar"
    if is_stale(
        [plugin], [*HOME.glob("src/**/*"), *HOME.glob("compat/**/*"), HOME / "build"]
    ):
        subprocess.run([HOME / "build", version], check=True, stdout=subprocess.DEVNULL)
    home = TARGET / f"pyspark-{version}" / "pyspark"
    classes = TARGET / f"job-classes-{version}"
    sources = list((HOME / "harness").glob("*.java"))
    if is_stale(list(classes.glob("*.class")), sources):
        shutil.rmtree(classes, ignore_errors=True)
        subprocess.run(
            ["javac", "-proc:none", "-cp", f"{home}/jars/*", "-d", classes, *sources],
            check=True,
        )
    return Spark(version, home, plugin, classes)


@alone()
def with_class_archive(spark: Spark) -> Spark:
    """Its JVMs map Spark's classes from a file. Loading them took most of a short scenario."""
    archive, jars = TARGET / f"classes-{spark.version}.jsa", f"{spark.home}/jars/*"
    if not archive.exists():
        options = f"-XX:ArchiveClassesAtExit={archive} -XX:TieredStopAtLevel=1"
        command = [f"{spark.home}/bin/spark-submit", "--master", "local[2]"]
        command += ["--driver-class-path", jars, "--driver-java-options", options]
        subprocess.run(
            [*command, str(HOME / "harness" / "warm_up.py")],
            env=os.environ
            | {"SPARK_HOME": str(spark.home), "PYSPARK_PYTHON": sys.executable},
            capture_output=True,
            check=True,
        )
    options = f"-XX:SharedArchiveFile={archive}"
    return replace(spark, first_jars=jars, java_options=options)


def add_tagflow_option(parser: argparse.ArgumentParser) -> None:
    meaning = "the binary [default: $TAGFLOW, or else build it]"
    parser.add_argument(
        "--tagflow", type=Path, default=os.environ.get("TAGFLOW"), help=meaning
    )


def tagflow(given: Path | None) -> Path:
    if given:
        return given.resolve()
    workspace = HOME.parent.parent
    subprocess.run(
        ["cargo", "build", "--release", "-p", "tagflow"], cwd=workspace, check=True
    )
    return (
        workspace / os.environ.get("CARGO_TARGET_DIR", "target") / "release" / "tagflow"
    )


@alone()
def tpch(scale: float) -> Path:
    """A directory with a folder of Parquet files for each table, and queries.json."""
    folder = TARGET / f"tpch-{scale:g}"
    queries = folder / "queries.json"
    if not queries.exists():
        generator = Path(sys.executable).with_name("tpchgen-cli")
        options = [
            "--scale-factor",
            str(scale),
            "--parts",
            "6",
            "--output-dir",
            str(folder),
        ]
        subprocess.run([generator, "parquet", *options], check=True)
        package = Path(str(resources.files("duckdb_extension_tpch")))
        with duckdb.connect() as database:
            database.load_extension(str(next(package.rglob("tpch.duckdb_extension"))))
            rows = database.sql("select query_nr, query from tpch_queries()").fetchall()
        queries.write_text(json.dumps({f"q{number}": text for number, text in rows}))
    return folder
