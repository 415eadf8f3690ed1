# The chart on real kubelets, and one command for the packages

## The problem

No kubelet had run the chart, its image had never been built, and the jars, the wheel and the image each had a command of their own. The image held a plain build, without the profile's layout.

## What was run

`packaging/helm/check` starts etcd, Kubernetes 1.34.3's API server, controllers and scheduler, CoreDNS, and four kubelets with containerd 1.6 and runc, each node in its own network namespace. The image's base came from `mmdebstrap`, and `buildah` built it with `BUILDAH_ISOLATION=chroot`.
It installed the chart by the page, with three stable hosts and one transient. A tenant's pod sent and compared 226 stages while a stable pod and its own daemon were deleted and the chart was upgraded. A retired node left, and the founder lost its volume. No stage failed, and the chart needed no change.

| Not shown | Why |
|---|---|
| A Spark job in pods | It needs an image with a JVM and Spark, and time ran out |
| Pods' resource limits and the order of the OOM killer | The nodes share one machine's control groups, which refused the kubelet a lower OOM score |
| A registry | The nodes import the archive, so `skopeo copy` was not run |

## The README's build

`--release` has fat link-time optimisation, and takes about ten minutes. Weakening it would cost everyone who builds from source 4 to 8% of a short stage's time. So the README's first commands use the `quick` profile, which differs only in that.
