# mypy: disable-error-code="import-not-found"
"""Has a JVM load the classes that most scenarios need, for `install.class_archive`."""

from pyspark.sql import SparkSession

spark = SparkSession.builder.getOrCreate()
numbers = spark.range(0, 99, 1, 2).repartition(2, "id")
joined = numbers.hint("merge").join(numbers, "id")
joined.groupBy("id").sum().orderBy("id").rdd.map(tuple).partitionBy(2).collect()
spark.stop()
