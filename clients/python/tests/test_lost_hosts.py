"""A shuffle's ways round a lost host."""

import subprocess

import pytest
from conftest import PROGRAM
from tagflow import Client, DrainingError, Exchange, MapsLostError
from test_exchange import check, pieces, without
from test_hold import until


@pytest.fixture(autouse=True)
def all_hosts_are_back(cluster):
    until(lambda: len(Client().hosts(available=True)) == 4)


def test_a_read_that_begins_before_the_loss_is_noticed_goes_on_soon(cluster):
    with Exchange(2, 4) as shuffle:
        shuffle.run(pieces)
        with without(cluster, 3):
            assert shuffle.read(3, timeout=40) == [pieces(0)[3], pieces(1)[3]]


def test_finish_asks_again_for_a_lost_map_that_was_not_written(cluster):
    with Exchange(2, 4) as shuffle:
        # A worker's copy is from before the loss.
        workers = [shuffle.via(Client(host=host)) for host in (2, 3)]
        written = [it.write(n, pieces(n)) for n, it in enumerate(workers)]
        until(lambda: Client().status(shuffle.coflow).flows_saved == 8)
        with without(cluster, 3):
            until(lambda: Client().status(shuffle.coflow).troubles)
            for _ in range(2):
                with pytest.raises(MapsLostError) as lost:
                    shuffle.finish(written, timeout=40)
                assert lost.value.maps == [1]
            assert workers[0].write(1, pieces(1, 1)) == (1, 2)
            shuffle.finish(timeout=40)
            check(shuffle, pieces(0), pieces(1, 1))


def test_a_map_on_a_draining_host_is_refused_and_fails_nothing(cluster):
    drain = [PROGRAM, "drain", "--socket", cluster.run("socket", 3)]
    try:
        subprocess.run(drain, check=True)
        with Exchange(1, 4) as shuffle:
            with pytest.raises(DrainingError):
                shuffle.via(Client(host=3)).write(0, pieces(0, 1))
            shuffle.run(pieces)
            check(shuffle, pieces(0))
    finally:
        subprocess.run([*drain, "--cancel"], check=True)
