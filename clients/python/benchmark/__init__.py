"""The measurements in docs/performance/python.md."""
