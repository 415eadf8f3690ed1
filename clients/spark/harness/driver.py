# mypy: disable-error-code="import-not-found"
"""A Spark application that runs the jobs named on its input, and answers each with a JSON line."""

import hashlib
import json
import os
import sys
import threading
import time
from pathlib import Path
from typing import Any, TextIO

from pyspark.sql import SparkSession

from harness.jobs import Jobs
from harness.listing_jobs import ListingJobs


def run(jobs: Jobs, name: str, arguments: list[object], answers: TextIO) -> None:
    context: Any = jobs.spark.sparkContext
    start = time.monotonic()
    answer: dict[str, object]
    try:
        rows = getattr(jobs, name)(*arguments)
        answer = {
            "seconds": time.monotonic() - start,
            "rows": len(rows),
            "first": "".join(rows[:1])[:200],
            "plan": jobs.plan,
        }
        answer["digest"] = hashlib.sha256("\n".join(rows).encode()).hexdigest()
    except Exception as error:  # noqa: BLE001 (the caller judges it)
        answer = {"error": str(error)}
    # The caller reads the event log next.
    context._jsc.sc().listenerBus().waitUntilEmpty(600_000)
    print(json.dumps(answer), file=answers, flush=True)


def main() -> None:
    # Whatever else is printed goes to the log.
    answers = os.fdopen(os.dup(1), "w")
    os.dup2(2, 1)
    spark = SparkSession.builder.getOrCreate()
    jobs = ListingJobs(spark, Path(sys.argv[1]))
    print(
        json.dumps({"id": spark.sparkContext.applicationId}), file=answers, flush=True
    )
    for line in sys.stdin:
        name, *arguments = json.loads(line)
        if name == "cancel":
            spark.sparkContext.cancelAllJobs()
            print(f"Cancelled at {time.time_ns() // 10**6} ms", flush=True)
        else:
            threading.Thread(
                target=run, args=(jobs, name, arguments, answers), daemon=True
            ).start()
    spark.stop()


if __name__ == "__main__":
    main()
