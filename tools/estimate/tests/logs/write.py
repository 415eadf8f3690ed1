# mypy: disable-error-code="import-not-found"
"""Writes the first three stages of a plain event log again, with each of Spark's codecs.

python write.py LOG    # needs pyspark. The samples are from `clients/spark/forecast idle`
"""

import json
import sys
from pathlib import Path

from pyspark import SparkContext

# The others, and these fields, name the machine's files.
KEPT = ("LogStart", "ApplicationStart", "StageSubmitted", "TaskEnd", "StageCompleted")
DROPPED = ("Properties", "Details", "Callsite")
CODECS = {"zstd": "ZStd", "lz4": "LZ4", "lzf": "LZF", "snappy": "Snappy"}

lines: list[str] = []
for line in Path(sys.argv[1]).read_text().splitlines():
    event = json.loads(
        line, object_hook=lambda it: {k: it[k] for k in it if k not in DROPPED}
    )
    if (
        event["Event"].endswith(KEPT)
        and sum("StageCompleted" in it for it in lines) < 3
    ):
        lines.append(json.dumps(event, separators=(",", ":")) + "\n")

context = SparkContext("local")
jvm = context._jvm
for extension, name in CODECS.items():
    kind = getattr(jvm.org.apache.spark.io, f"{name}CompressionCodec")
    file = jvm.java.io.FileOutputStream(
        str(Path(__file__).with_name(f"sort.{extension}"))
    )
    stream = kind(context._jsc.sc().conf()).compressedContinuousOutputStream(file)
    for line in lines:
        stream.write(line.encode())
        if "StageCompleted" in line:
            stream.flush()
    stream.close()
