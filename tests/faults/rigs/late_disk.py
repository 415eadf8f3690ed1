"""A receiver that starts before one of its two disks is mounted."""

import sys

from device import Image


class LateDisk:
    """Host 0 saves everything on this disk, and gets a second, empty one at `restart`."""

    def __init__(self, cluster):
        self.cluster, point = cluster, cluster.dir + "/disk"
        self.image, self.store = Image(point + ".image", point), point + "/d"
        own = 'dir = "%s"' % self.store
        cluster.boot(
            lambda host, text: text if host else text.replace('dir = "data"', own)
        )

    def restart(self):
        self.cluster.stop(0)
        self.cluster.start_on(self.store, "data")
        self.cluster.stop(0)
        if "--control" not in sys.argv:
            self.image.detach()
        self.cluster.start(0)

    def come_back(self):
        if "--control" not in sys.argv:
            self.image.mount()
