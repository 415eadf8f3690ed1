"""Runs Spark on Tagflow and on stock shuffle, to check the plugin and to time it."""
