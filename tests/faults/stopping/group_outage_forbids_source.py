#!/usr/bin/env python3
""" "An outage of the user database is waited out, and not given as `source_forbidden`."

A user may read a source through a group. The directory service is down for 4 s around the submission, and its module
answers "unavailable", as those of sssd and nslcd do. The coflow must complete, with either of two common set-ups: a local
user whose groups are in the directory, and a directory that is not the last source of users (`files sss systemd`).
`--control` leaves the outage out. Needs root and a C compiler.
"""

import os
import subprocess
import sys
import threading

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
#define UNLESS_DOWN if (access(DOWN, F_OK) == 0) { *error = ECONNREFUSED; return NSS_STATUS_UNAVAIL; }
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


def send_as(uid):
    if "--control" not in sys.argv:
        open(down, "w").close()
        (
            mend := threading.Timer(
                4, lambda: subprocess.run(["rm", down], user=0, check=False)
            )
        ).start()
    os.seteuid(uid)
    url, _, body = c.submit(0, {"flows": [{"from": 0, "to": 1, "path": path}]})
    os.seteuid(0)
    end = (
        "%s (%s)" % (body["code"], body["message"].split("source ")[-1])
        if "code" in body
        else c.outcome(0, url, 20)
    )
    if "--control" not in sys.argv:
        mend.join()
    return end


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
            text + '\n[[tenants]]\nname = "t"\nusers = [%d, %d]\n' % (LOCAL, REMOTE)
        )
    )
    path = c.file("source", b"x" * 1000)
    os.chown(path, 0, GROUP)
    os.chmod(path, 0o640)
    for directory in (c.dir, c.root, c.dir + "/c", c.home(0)):
        os.chmod(directory, 0o755)
    ends = send_as(LOCAL), send_as(REMOTE)
finish(
    ends == ("complete", "complete"),
    "the local user gets %s, and the directory's %s" % ends,
)
