# Built from packaging/Containerfile.
image: ""
# Directories of each node that sources may be read from. They have the same paths in the pods.
roots: []
# A file of each node that has its rack's name.
rackFile: ""

link:
  gbps: 25
  mtu: 9000
  # Gives the pods CAP_SYS_NICE.
  realtime: true

# More tables for every host's configuration, which are [limits] and [[tenants]].
config: ""
# How long a pod that stops for good may take to move its flows.
leaveSeconds: 3600

resources:
  requests:
    cpu: 500m
    memory: 1280Mi

# These hosts vote, and each has a volume that outlives its pod.
stable:
  replicas: 9
  # They run on the nodes that have this label, with any value. Transient hosts run on the others.
  nodeLabel: tagflow-stable
  tolerations: []
  storageClass: ""
  size: 100Gi

transient:
  # A directory of each node, for its key and its flows.
  dir: /var/lib/tagflow
  # The share of its file system to leave free. A kubelet evicts pods below 10 or 15%.
  keepFreePercent: 20
  # A pod leaves the cluster when it stops on a node that is being deleted, or has one of these taints.
  leaveTaints: [ToBeDeletedByClusterAutoscaler, karpenter.sh/disrupted, tagflow-retired]
  nodeSelector: {}
  tolerations: []
