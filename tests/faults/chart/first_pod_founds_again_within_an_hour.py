#!/usr/bin/env python3
"""A first pod that has lost its volume founds no second cluster, even just after `helm install`."""

import os
import sys

here = os.path.dirname(__file__)
script = os.path.join(here, "first_pod_founds_beside_stopped_pods.py")
os.execv(sys.executable, [sys.executable, script, "--at-once"])
