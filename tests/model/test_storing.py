"""`step.store`, and the files that are made of what it returns."""

import functools
import itertools
import operator
import random

import numpy as np
import pytest
import xxhash

import lockstep
from lockstep.model import storing
from lockstep.output import joining
from lockstep.protocol.bulk import Damaged, Manifest
from lockstep.protocol.graph import Blob
from lockstep.protocol.record import Key, Kind
from lockstep.protocol.result import Extent, Result
from tests.model.small import results, same


@pytest.fixture(params=["in the result", "in written copies"], autouse=True)
def either_way(request, monkeypatch):
    if request.param == "in written copies":
        monkeypatch.setattr(storing, "IN_RESULT_BYTES_MAX", 0)


@lockstep.task
def backwards(lists):
    return functools.reduce(operator.add, [b"|", *[*itertools.chain(*lists)][::-1], lists[0][0]])


def test_parts_may_be_arrays_and_come_in_any_order_and_twice():
    def analyse(step):
        own = [b"%d" % step.partition, b"", same(np.array([[65, 67], [66, 68]], np.uint8).T)]
        step.publish("file", backwards(step.gather(step.store(own))))

    assert [each["file"] for each in results(analyse, steps=2)] == [b"|ABCD2ABCD1ABCD00"] * 2


def test_what_only_partition_0_has_can_be_stored():
    def analyse(step):
        step.publish("file", step.store(step.reduce(operator.add, b"%d" % step.partition)))

    assert results(analyse)[0]["file"] == b"012"


def carries_it(step):
    step.publish("file", step.carried("stored"))
    step.carry("stored", step.store(b"a"))


@pytest.mark.parametrize(
    ("analyse", "partitions", "message"),
    [
        (carries_it, 1, "what step 0 has stored cannot be published in step 1"),
        (lambda step: step.store("text"), 1, "takes bytes, .* not str"),
        (lambda step: step.partition and step.store(b"a"), 2, "store"),
    ],
)
def test_mistakes_are_named(analyse, partitions, message):
    with pytest.raises(lockstep.ProgramError, match=message):
        results(analyse, partitions=partitions, steps=2)


@pytest.mark.parametrize("seed", range(20))
def test_extents_are_found_however_a_copy_is_cut_into_chunks(seed):
    draw = random.Random(seed)
    blocks = {name: draw.randbytes(draw.randint(1, 50)) for name in "ab"}
    parts, wanted = [], b""
    for name in draw.choices("ab", k=6):
        first = draw.randrange(len(blocks[name]))
        data = blocks[name][first : draw.randint(first + 1, 50)]
        parts += [Extent(0, name, first, len(data), xxhash.xxh3_128_digest(data)), b"-"]
        wanted += data + b"-"
    blobs = {name: Blob(b"b", -1, 0, len(data)) for name, data in blocks.items()}
    manifest, size = Manifest(Key("", 0, Kind.WRITTEN, 0, 0), blobs), draw.randint(1, 30)

    def fill(files):
        data = b"".join(blocks.values())
        with pytest.raises(Damaged):
            files.add(manifest, [bytes(each ^ 1 for each in data)])
        files.add(manifest, (data[at : at + size] for at in range(0, len(data), size)))
        return ""

    result = Result(0, b"", b"", b"", {}, 3, {"f": parts})
    assert joining.in_memory(result, fill).files == {"f": wanted}


@pytest.mark.parametrize("wrap", [lambda each: each, lambda each: lockstep.File(each, ".txt")])
def test_stored_bytes_within_a_list_are_refused(wrap):
    def analyse(step):
        step.publish("parts", step.gather(lockstep.task(wrap)(step.store(b"bytes"))))

    with pytest.raises(lockstep.ProgramError, match="holds stored bytes"):
        results(analyse, partitions=2, steps=1)
