"""The clients, and the decided coflows that they keep for later reads."""

import random
import threading
from pathlib import Path

from ..client import Client
from .job import Job
from .stories import STORIES


class Shelf:
    """Half of its places never change hands, so some coflows meet every fault."""

    def __init__(self, places: int) -> None:
        self.places, self.lock = places, threading.Lock()
        self.jobs: list[Job] = []

    def put(self, job: Job) -> Job | None:
        """Returns the job whose place it takes."""
        with self.lock:
            if len(self.jobs) < self.places:
                self.jobs.append(job)
                return None
            place = job.rng.randrange(self.places // 2, self.places)
            self.jobs[place], job = job, self.jobs[place]
            return job


class Work:
    def __init__(self, client: Client, root: Path) -> None:
        self.client, self.root, self.over = client, root, threading.Event()
        self.complete, self.cancelled = Shelf(32), Shelf(8)
        self.unreleased: set[Job] = set()

    def run(self, rng: random.Random) -> None:
        while not self.over.wait(rng.uniform(0, 0.1)):
            job = Job(self.client, self.root, random.Random(rng.random()))
            self.unreleased.add(job)
            spare: Job | None = job
            if rng.choice(STORIES)(job):
                job.read_all(job.any_host())
                job.read_some(job.any_host())
                spare = self.complete.put(job)
            elif job.salvage:
                spare = self.cancelled.put(job)
            if spare:
                spare.release()
                self.unreleased.remove(spare)
            if self.complete.jobs:
                read = rng.choice([Job.read_all, Job.read_some])
                read(rng.choice(self.complete.jobs), job.any_host())
