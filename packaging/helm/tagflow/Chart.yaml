apiVersion: v2
name: tagflow
description: A Tagflow daemon on each node, in a stable and a transient pool
version: 0.8.0
appVersion: 0.8.0
