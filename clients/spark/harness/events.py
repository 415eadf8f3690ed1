"""What Spark's event log says about a job."""

import json
from collections import Counter, defaultdict
from dataclasses import dataclass, field


@dataclass
class Stage:
    seconds: float = 0.0
    attempt: int = 0
    local_bytes: int = 0
    remote_bytes: int = 0
    # Stock shuffle saves only blocks of over 200 MiB, and no job here has one.
    tagflow_bytes: int = 0
    records: int = 0
    fetch_wait_ms: int = 0
    task_cpu_seconds: float = 0.0


@dataclass
class Events:
    stages: list[Stage] = field(default_factory=list)
    task_ends: Counter[str] = field(default_factory=Counter)
    speculative_tasks: int = 0
    last_task_end_ms: int = 0
    # How often each map of each RDD has written an output that is not empty.
    maps: Counter[tuple[int, int]] = field(default_factory=Counter)
    # Of kept maps, from the reader's own host and from others.
    bytes_in_place: int = 0
    bytes_from_afar: int = 0
    hosts_joined: set[str] = field(default_factory=set)

    @property
    def remote_bytes(self) -> int:
        return sum(stage.remote_bytes for stage in self.stages)

    @property
    def tagflow_bytes(self) -> int:
        return sum(stage.tagflow_bytes for stage in self.stages)

    @property
    def kept_bytes(self) -> int:
        return self.bytes_in_place + self.bytes_from_afar

    @property
    def maps_rerun(self) -> int:
        return self.maps.total() - len(self.maps)

    @property
    def retried_stages(self) -> int:
        return sum(stage.attempt > 0 for stage in self.stages)

    @property
    def shuffle_stages(self) -> list[Stage]:
        """Those that read from another host."""
        return [stage for stage in self.stages if stage.remote_bytes]


def parse(lines: list[str]) -> Events:
    events = Events()
    stages: defaultdict[tuple[int, int], Stage] = defaultdict(Stage)
    # Under adaptive execution, a map that runs again is in another stage.
    rdds: dict[int, int] = {}
    for event in map(json.loads, lines):
        if event["Event"] == "SparkListenerStageSubmitted":
            info = event["Stage Info"]
            rdds[info["Stage ID"]] = max(rdd["RDD ID"] for rdd in info["RDD Info"])
        elif event["Event"] == "SparkListenerTaskEnd":
            reason = event["Task End Reason"]["Reason"]
            events.task_ends[reason] += 1
            events.speculative_tasks += event["Task Info"]["Speculative"]
            events.last_task_end_ms = max(
                events.last_task_end_ms, event["Task Info"]["Finish Time"]
            )
            if "Task Metrics" in event:
                read = event["Task Metrics"]["Shuffle Read Metrics"]
                stage = stages[event["Stage ID"], event["Stage Attempt ID"]]
                written = event["Task Metrics"]["Shuffle Write Metrics"]
                if reason == "Success" and written["Shuffle Bytes Written"]:
                    events.maps[
                        rdds.get(event["Stage ID"], -1),
                        event["Task Info"]["Partition ID"],
                    ] += 1
                kept = read["Push Based Shuffle"]
                events.bytes_in_place += kept["Merged Local Bytes Read"]
                events.bytes_from_afar += kept["Merged Remote Bytes Read"]
                stage.local_bytes += read["Local Bytes Read"]
                stage.remote_bytes += read["Remote Bytes Read"]
                stage.tagflow_bytes += read["Remote Bytes Read To Disk"]
                stage.records += read["Total Records Read"]
                stage.fetch_wait_ms += read["Fetch Wait Time"]
                stage.task_cpu_seconds += (
                    event["Task Metrics"]["Executor CPU Time"] / 1e9
                )
        elif event["Event"] == "SparkListenerExecutorAdded":
            events.hosts_joined.add(event["Executor Info"]["Host"])
        elif event["Event"] == "SparkListenerStageCompleted":
            info = event["Stage Info"]
            if "Submission Time" not in info:
                # Spark resubmitted it, and found no task left to run.
                continue
            stage = stages[info["Stage ID"], info["Stage Attempt ID"]]
            stage.attempt = info["Stage Attempt ID"]
            stage.seconds = (info["Completion Time"] - info["Submission Time"]) / 1000
            events.stages.append(stage)
    return events
