#!/usr/bin/env python3
"""A client that is generated from /openapi.json must be able to read a status.

Generators take an integer whose format they do not know for 32 bits. OpenAPI defines `int32` and `int64`, and its registry adds `uint64` and the like. Every number of a real
status must fit the type that its format gives. `--control` reads `u-int64` as `int64`.
"""

import json
import sys

from rig import Cluster, finish

BITS = {"int64": 63, "uint64": 64, "uint32": 32}


def misfits(value, schema, name):
    if "$ref" in schema:
        schema = schemas[schema["$ref"].split("/")[-1]]
    if isinstance(value, dict):
        return [
            found
            for key in value
            for found in misfits(value[key], schema["properties"][key], key)
        ]
    if type(value) is int and value >= 1 << BITS.get(schema.get("format"), 31):
        return ["%s is %d, with the format %s" % (name, value, schema.get("format"))]
    return []


with Cluster(1) as c:
    c.boot()
    text = json.dumps(c.call(0, "GET", "/openapi.json")[1])
    schemas = json.loads(
        text.replace("u-int64", "int64") if "--control" in sys.argv else text
    )["components"]["schemas"]
    _, status, body = c.submit(0, {"open": True})
    assert status == 200, body
found = misfits(body, schemas["Status"], "status")
finish(not found, "; ".join(found) or "every number of a status fits its format")
