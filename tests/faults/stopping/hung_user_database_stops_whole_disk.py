#!/usr/bin/env python3
"""An outage of the user database is waited out, and only "a source whose caller's groups matter waits".

The directory service stops answering, as when its packets are dropped. One user has one coflow of 20 files that it reads through a group.
Then root, whose groups do not matter, sends a file of its own from the same sound disk. That must complete. The host timeout is 8 s.
`--control` leaves the outage out. Needs root and a C compiler."""

import os
import subprocess
import sys
import time

from rig import Cluster, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )
LOCAL, REMOTE, GROUP = 4241, 4242, 4300
MODULE = r"""
#include <errno.h>
#include <nss.h>
#include <pwd.h>
#include <unistd.h>
#define UNLESS_DOWN while (access(DOWN, F_OK) == 0) usleep(100000);
enum nss_status _nss_directory_getpwuid_r(uid_t uid, struct passwd *user, char *room, size_t size, int *error) {
    UNLESS_DOWN
    if (uid != 4242) return NSS_STATUS_NOTFOUND;
    *user = (struct passwd){"remote", "x", uid, uid, "", "/", "/bin/sh"};
    return NSS_STATUS_SUCCESS;
}
enum nss_status _nss_directory_initgroups_dyn(const char *name, gid_t own, long *used, long *size, gid_t **groups, long most, int *error) {
    UNLESS_DOWN
    if (*used < *size) (*groups)[(*used)++] = 4300;
    return NSS_STATUS_SUCCESS;
}
"""


def replace(path, text):
    with open(c.dir + "/" + os.path.basename(path), "w") as out:
        out.write(text)
    subprocess.run(["mount", "--bind", out.name, path], check=True)


with Cluster(4) as c:
    down = c.dir + "/down"
    subprocess.run(
        [
            "cc",
            "-shared",
            "-fPIC",
            '-DDOWN="%s"' % down,
            "-o",
            c.dir + "/libnss_directory.so.2",
            "-xc",
            "-",
        ],
        input=MODULE.encode(),
        check=True,
    )
    replace(
        "/etc/passwd",
        open("/etc/passwd").read() + "local:x:%d:%d::/:/bin/sh\n" % (LOCAL, LOCAL),
    )
    replace(
        "/etc/nsswitch.conf",
        "passwd: files directory systemd\ngroup: files directory systemd\n",
    )
    os.environ["LD_LIBRARY_PATH"] = c.dir
    c.boot(
        lambda host, text: (
            text.replace("host_timeout_ms = 60000", "host_timeout_ms = 8000")
            + '\n[[tenants]]\nname = "t"\nusers = [%d, %d]\n' % (LOCAL, REMOTE)
        )
    )
    paths = [c.file("source-%d" % n, b"x" * 1000) for n in range(20)]
    for path in paths:
        os.chown(path, 0, GROUP)
        os.chmod(path, 0o640)
    for directory in (c.dir, c.root, c.dir + "/c", c.home(0)):
        os.chmod(directory, 0o755)
    own = c.file("own", b"y" * 1000)
    if "--control" not in sys.argv:
        open(down, "w").close()
    os.seteuid(REMOTE)
    c.submit(0, {"flows": [{"from": 0, "to": 1, "path": path} for path in paths]})
    os.seteuid(0)
    time.sleep(5)
    url = c.submit(0, {"flows": [{"from": 0, "to": 2, "path": own}]})[0]
    status = c.call(0, "GET", url + "?wait_ms=15000")[1]
finish(
    status.get("state") == "complete",
    "root's coflow is %s %s" % (status.get("state"), status.get("failure", "")),
)
