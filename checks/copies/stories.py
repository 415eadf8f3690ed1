"""What an owner does with a coflow until its verdict. Each story says whether that is `complete`.

Owners delete or rewrite most sources as soon as the documents let them.
"""

import time

from ..record import Call, Json
from .job import Job


def write_any(job: Job, batch: int, most_files: int) -> Json:
    match job.rng.randrange(4):
        case 0:
            return job.write_extents(batch)
        case 1:
            return job.write_shuffle(batch)
    return job.write(batch, job.routes(job.rng.randint(1, most_files)))


def conclude(job: Job) -> bool:
    if not job.is_complete():
        return False
    if job.copies == 2 or job.rng.random() < 0.6:
        for batch in job.kept:
            job.spoil(batch)
    if job.rng.random() < 0.15:
        job.reroute("receivers")
    return True


def whole(job: Job) -> bool:
    job.copies = job.rng.choice([1, 2, 2])
    job.ask("submit", 0, write_any(job, 0, 12) | {"copies": job.copies})
    job.kept.add(0)
    return conclude(job)


def held(job: Job) -> bool:
    """Its lease is far shorter than its stay on the shelf."""
    job.copies = job.rng.choice([1, 2])
    terms = {"copies": job.copies, "lease_ms": 2000}
    job.ask("submit", 0, write_any(job, 0, 4) | terms)
    job.hold()
    job.kept.add(0)
    return conclude(job)


def add_batches(job: Job, most: int) -> bool:
    if job.ask("submit", 0, {"open": True, "copies": job.copies}).http != 200:
        return False
    for batch in range(job.rng.randint(1, most)):
        if job.ask("add", batch, write_any(job, batch, 4)).http == 200:
            job.kept.add(batch)
    return bool(job.kept)


def in_batches(job: Job) -> bool:
    """Some stay open for so long that a host which leaves must hand their flows over."""
    job.copies = job.rng.choice([1, 1, 2])
    if not add_batches(job, 3):
        return False
    if job.rng.random() < 0.4:
        job.reroute(job.rng.choice(["senders", "receivers"]))
    if job.rng.random() < 0.15:
        time.sleep(4)
    job.ask("seal")
    return conclude(job)


def cancelled(job: Job) -> bool:
    if add_batches(job, 2):
        reads = [job.read_at_receiver(batch) for batch in job.kept]
        job.ask("cancel")
        job.salvage = [(got[0], got[1]) for read in reads for got in read.got]
    return False


def open_independent(job: Job) -> bool:
    return job.ask("submit", 0, {"open": True, "independent": True}).http == 200


def follow_to_verdict(job: Job, news: Json) -> bool:
    job.ask("seal")
    while not news.get("over") and time.time() < job.client.give_up:
        news = job.follow(news["next"])
    job.ask("follow", after=0)
    return job.is_complete()


def independent(job: Job) -> bool:
    """Each task has two rival attempts."""
    if not open_independent(job):
        return False
    news: Json = {"next": 0}
    rerouted = job.rng.randrange(20)
    for batch in range(job.rng.randint(2, 10)):
        manifest = write_any(job, batch, 4)
        if job.rng.random() < 0.1:
            job.note("omit", batch, {})
            job.files[batch][0].unlink()
        job.ask("add", batch, manifest, task=batch // 2)
        if job.rng.random() < 0.3:
            job.read_at_receiver(batch)
        if job.rng.random() < 0.15:
            job.ask("withdraw", job.rng.randint(0, batch + 1))
        if batch % 2 and job.rng.random() < 0.7:
            news = job.follow(news["next"])
        if batch == rerouted:
            job.reroute("receivers")
    return follow_to_verdict(job, news)


def taken_over(job: Job) -> bool:
    """A host takes over files or bytes as batch 0, and batch 1 sends those on from any hosts."""
    if not open_independent(job):
        return False
    host, count = job.any_host(), job.rng.randint(1, 3)
    flows = job.write(0, [{"from": host, "to": host}] * count)["flows"]
    op = "keep_bytes" if count == 1 else "keep_files"
    keep = Call(op, host, job.id, 0, {"paths": [flow["path"] for flow in flows]})
    if paths := job.client.settle(keep, roam=False).answer.get("paths"):
        job.spoil(0)
        routes = list(enumerate(job.routes(count)))
        kept = job.batches[0]
        job.declare(1, [kept[n] | route | {"origin": [0, n]} for n, route in routes])
        sent = [route | {"path": paths[n]} for n, route in routes]
        job.ask("add", 1, {"flows": sent}, task=1)
        if job.read_at_receiver(1).got and job.rng.random() < 0.5:
            job.ask("withdraw", 0)
    return follow_to_verdict(job, {"next": 0})


STORIES = [*[whole, independent] * 3, *[in_batches, taken_over] * 2, cancelled, held]
