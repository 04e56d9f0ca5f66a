"""Flow control may delay a task, but never one that the others wait for."""

import contextlib
import itertools
import random
import sys

import pytest

from lockstep.board import pack
from lockstep.node.boards import Boards, shared_board
from lockstep.node.core.scheduling.partition_graph import Flow, Part, waits_on
from lockstep.protocol.graph import Blob, Side
from lockstep.protocol.knots import held_in_knots
from tests.board.test_board import USAGE, WorkerHandle, declared, mix, open_queue, placed, post
from tests.model.small import add, same

MIB = 1 << 20
MEMORY, ROUNDS = 100 * MIB, 300


def big(*inputs, name="big"):
    """A block of 1 MiB."""
    return add.options(name=name)(*inputs)


def greedy(jobs):
    """Whatever makes a large block goes first, and partition 0 before the others."""
    return min(jobs, key=lambda job: (not job.name.startswith("big"), job.part.partition))


class Nodes:
    """Boards, with their agents, links and leader. A block's form stands for its value."""

    def __init__(self, owners, memory=MEMORY):
        self.owners, self.most, self.stalls, self.steps = owners, 0, 0, itertools.count()
        self.boards = {node: shared_board(1) for node in owners}
        for board in self.boards.values():
            board.limit(memory)

    def run(self, simulate, choose=greedy):
        """One step. Returns what each partition has saved, or None in a deadlock."""
        step, owners, ready, saved = next(self.steps), self.owners, [], {}
        graphs, self.flows = declared(simulate, len(owners)), []
        for node, board in self.boards.items():
            flow = Flow(board, Side.SIMULATION, step, node, owners.count(node), owners.__getitem__)
            self.flows.append(flow)
            for at in (at for at, owner in enumerate(owners) if owner == node):
                Part(flow, at, pack(graphs[at]), {"x": Blob(b"1", -1, 0, 0)}).post(sys.maxsize)
        while len(saved) < len(owners):
            while self.carry():
                pass
            for board in self.boards.values():
                while news := board.collect():
                    ready += news[0]
                    ready = [job for job in ready if not (board.recalls and job.hold())]
                    saved |= {part.partition: part.close()[0]["x"].form for part in news[2]}
            if ready:
                ready.remove(job := choose(ready))
                self.finish(job)
            elif len(saved) < len(owners) and not self.carry() and not self.widen():
                return None
        for board in self.boards.values():
            board.close_through(Side.SIMULATION, step)
        return saved

    def finish(self, job):
        call, nbytes = job.call(), MIB if job.name.startswith("big") else 8
        value = mix([call.turn, len(call.call), *(int(each.form) for each in call.inputs)])
        job.finish([self.block(job.part.flow.board, b"%d" % value, nbytes)])

    def block(self, board, form, nbytes):
        blob = placed(board, Blob(form, -1, 0, nbytes))
        self.most = max(self.most, board.used)
        return blob

    def carry(self):
        count = 0
        for (giver, one), (taker, other) in itertools.permutations(self.boards.items(), 2):
            with contextlib.suppress(KeyError):  # It has not yet heard of that node.
                for label, blob in one.take(taker):
                    other.deliver([(label, self.block(other, blob.form, blob.nbytes))], giver, 0)
                    count += 1
        return count

    def widen(self):
        assert not sum(board.in_flight() for board in self.boards.values())
        held = max(board.held() for board in self.boards.values())
        only = held_in_knots([waits_on(flow.board, flow.parts.values()) for flow in self.flows])
        for board in self.boards.values():
            board.widen(held, only)
        self.stalls += 1
        return held


@pytest.fixture(params=["aaa", "abc"])
def nodes(request):
    return Nodes(request.param)


def unrolled(times, body, x):
    for turn in range(times):
        x = body(x, turn)
    return x


LOOPS = {
    "for": lambda step, body, x: unrolled(ROUNDS, body, x),
    "repeat": lambda step, body, x: step.repeat(ROUNDS, body, x),
    "three repeats": lambda step, body, x: unrolled(3, lambda x, _: step.repeat(120, body, x), x),
    "short repeats": lambda step, body, x: unrolled(100, lambda x, _: step.repeat(3, body, x), x),
}
ROUND = {
    "one reader": lambda step, x, turn: add(x, big(turn)),
    "two readers": lambda step, x, turn: add(add(x, noise := big(turn)), noise),
    "one name": lambda step, x, turn: big(big(x, noise := big(turn)), noise),
    "two feeders": lambda step, x, turn: add(x, big(first := big(turn), name="big 2"), first),
    "split": lambda step, x, turn: add.options(after=[*big(turn).split(2), x])(x),
    "reduced state": lambda step, x, turn: step.allreduce(max, add(x, big(turn))),
    "given out": lambda step, x, turn: add(x, step.broadcast(big(turn))),
    "state given out": lambda step, x, turn: (
        add(x, step.broadcast(x)) if step.partition else (step.broadcast(x), big(x))[1]
    ),
}


@pytest.mark.parametrize("loop", LOOPS)
@pytest.mark.parametrize("body", ROUND)
def test_no_loop_runs_ahead_of_its_readers(nodes, loop, body):
    def simulate(step):
        x = LOOPS[loop](step, lambda x, turn: ROUND[body](step, x, turn), same(0))
        step.save("x", x)

    assert nodes.run(simulate) and nodes.most < MEMORY / 2
    assert nodes.stalls <= 4


def test_one_block_that_is_sent_again_and_again_does_not_fill_its_reader(nodes):
    def simulate(step):
        table = big()
        step.save("x", step.repeat(ROUNDS, lambda x, turn: add(x, step.broadcast(table)), 0))

    assert nodes.run(simulate) and nodes.most < MEMORY / 2 and not nodes.stalls


def sweep(step, turns):
    """Each partition's loop starts from where the one before it has ended."""
    first = step.receive("end", step.partition - 1) if step.partition else 0
    advance = add if step.partition else big
    last = step.repeat(turns, lambda x, turn: advance(x, step.broadcast(x)), first)
    if step.partition < 2:
        step.send("end", last, step.partition + 1)
    step.save("x", last)


def test_unread_blocks_that_fit_hold_no_loop_back_for_good(nodes):
    assert nodes.run(lambda step: sweep(step, 90)) and nodes.most < MEMORY


def test_later_steps_have_the_room_that_an_earlier_one_needed(nodes):
    stalls = [nodes.run(lambda step: sweep(step, 60)) and nodes.stalls for _ in range(4)]
    assert 0 < stalls[-2] == stalls[-1]


@pytest.mark.parametrize("owners", ["a" * 12, "ab" * 6, "a" * 6 + "b" * 6])
@pytest.mark.parametrize(("tiles", "stalls"), [(20, 0), (40, 8)])
def test_a_sweep_does_not_stall_for_each_partition(owners, tiles, stalls):
    def simulate(step):
        me = step.partition
        x = add(*(step.receive(tile, me - 1) for tile in range(tiles * (me > 0))))
        for tile in range(tiles * (me < 11)):
            step.send(tile, big(x, tile), me + 1)
        step.save("x", x)

    nodes = Nodes(owners)
    assert nodes.run(simulate) and nodes.stalls <= stalls


def test_a_few_unread_bytes_hold_no_loop_back():
    nodes = Nodes("aaa", 2 * MIB)
    assert nodes.run(lambda step: sweep(step, 2)) and not nodes.stalls


def test_a_giver_that_lags_is_not_held_for_its_readers():
    def simulate(step):
        def body(x, turn):
            step.exchange(x, to=[1] * (1 - step.partition), sources=[0] * step.partition)
            return big(x)

        step.save("x", step.repeat(100, body, step.previous("x")))

    nodes = Nodes("aa", 8 * MIB)
    assert nodes.run(simulate, lambda jobs: max(jobs, key=lambda job: job.part.partition))
    assert not nodes.stalls


def test_blocks_that_one_task_needs_at_once_cost_no_stall():
    nodes = Nodes("a")
    assert nodes.run(lambda step: step.save("x", add(*map(big, range(90))))) and not nodes.stalls


def test_feeders_do_not_take_the_room_that_a_sweep_is_given(nodes):
    def simulate(step):
        late = step.receive("late", 2) if step.partition == 0 else 0
        first = step.receive("end", 0) if step.partition else 0
        advance = add if step.partition else big
        last = step.repeat(60, lambda x, turn: advance(x, step.broadcast(x)), first)
        for reader in (1, 2) if step.partition == 0 else ():
            step.send("end", last, reader)
        if step.partition == 2:
            step.send("late", last, 0)
        step.save("x", step.repeat(ROUNDS, lambda x, t: add(x, big(t, name="big noise")), late))

    assert nodes.run(simulate) and nodes.most < MEMORY


def test_a_task_that_is_declared_after_those_that_wait_for_it_gets_its_turn(nodes):
    def simulate(step):
        x = unrolled(30, lambda x, turn: add(x, step.receive(turn, step.partition - 1 & 1)), 0)
        for turn in range(30 * (step.partition < 2)):
            block = big(turn)
            for reader in (0, 2) if step.partition else (1,):
                step.send(29 - turn, block, reader)
        step.save("x", x)

    assert nodes.run(simulate) and nodes.most < MEMORY


def test_a_true_deadlock_is_not_taken_for_a_held_task(nodes):
    def simulate(step):
        step.save("x", add(step.receive("never", 0), *map(big, range(20))))

    assert nodes.run(simulate) is None


def test_workers_that_take_tasks_by_themselves_are_held_too():
    def simulate(step):
        step.save("x", step.repeat(ROUNDS, lambda x, t: add(x, big(t)), step.receive("late", 0)))
        step.send("late", same(step.receive("never", 0)), 0)

    def unrolled_twice(step):
        x = step.receive("never", 0)
        step.save("x", unrolled(ROUNDS, lambda x, t: add(add(x, n := big(t)), n), x))

    for each in simulate, unrolled_twice:
        (board := shared_board(1)).limit(MEMORY)
        post(board, declared(each))
        seat = WorkerHandle(open_queue(board).seat(0))
        while seat.next() is not None:
            seat.finish([Blob(b"0", -1, *seat.allocate([MIB]), MIB)], USAGE)
        assert board.held() and board.used < MEMORY / 4


@pytest.mark.parametrize("seed", range(45))
def test_any_program_ends_in_any_order_with_the_same_blocks(seed):
    def simulate(step):
        draw, x = random.Random(seed), same(step.partition)
        for stage in range(draw.randint(1, 3)):
            bodies = draw.choices([*ROUND.values()], k=2)
            loop, turns = draw.choice([step.repeat, unrolled]), draw.randint(1, 30)

            def body(x, turn, bodies=bodies):
                return bodies[0](step, bodies[1](step, x, turn), turn)

            x = loop(turns, body, x)
            if draw.random() < 0.3:
                step.send(stage, x, (step.partition + 1) % step.partitions)
                x = step.receive(stage, (step.partition - 1) % step.partitions)
        step.save("x", x)

    draw = random.Random(seed)
    owners = "".join(draw.choices("abc", k=draw.randint(2, 4)))
    tight = Nodes(owners, draw.choice([4, 30]) * MIB)
    for board in tight.boards.values() if seed >= 30 else ():
        board.economise(strictly=True)
    expected = Nodes(owners, 1 << 40).run(simulate)
    assert expected and tight.run(simulate, draw.choice([greedy, draw.choice])) == expected
    assert not any(board.used for board in tight.boards.values())


@pytest.mark.parametrize("turns", [30, 70, 88])
def test_a_stream_from_another_partition_leaves_a_sweep_its_room(nodes, turns):
    for board in nodes.boards.values() if turns > 70 else ():  # As in a second attempt.
        board.economise()

    def simulate(step):
        me = step.partition

        def from_to(giver, taker, block):
            to, sources = [taker] * (me == giver), [giver] * (me == taker)
            return step.exchange(block, to=to, sources=sources)

        def swept(x, turn):
            return (add if me else big)(x, *from_to(0, 1, x))

        def fed(x, turn):
            return add(x, *from_to(2, 1, big(turn, name="big noise") if me == 2 else x))

        x = step.repeat(turns, swept, step.receive("end", 0) if me == 1 else 0)
        if me == 0:
            step.send("end", x, 1)
        step.save("x", step.repeat(ROUNDS, fed, x))

    assert nodes.run(simulate) and nodes.most < MEMORY


def test_runs_that_only_store_copies_take_no_share_of_the_memory():
    boards = Boards(MEMORY)
    large, modest, *storing = (boards.make(1) for _ in range(6))
    held = [placed(large, Blob(b"", -1, 0, 70 * MIB)), placed(modest, Blob(b"", -1, 0, MIB))]
    assert boards.share_out([large, modest, *storing]) == sum(each.nbytes for each in held)
    post(modest, declared(lambda step: step.save("x", big())))
    seat = WorkerHandle(open_queue(modest).seat(0))
    seat.next()
    seat.allocate([48 * MIB])
    with pytest.raises(MemoryError):
        seat.allocate([2 * MIB])


@pytest.mark.parametrize(("owners", "turns"), [("aaa", 70), ("abc", 70), ("abc" * 10, 20)])
def test_a_strict_board_gives_each_sender_its_room_only_when_it_is_read(owners, turns):
    def simulate(step):
        x = same(0)
        for turn in range(turns * (step.partition > 0)):
            step.send(turn, big(turn), 0)
        for sender in () if step.partition else range(1, step.partitions):
            for turn in reversed(range(turns)):
                x = add(x, step.receive(turn, sender))
        step.save("x", x)

    nodes = Nodes(owners)
    for board in nodes.boards.values():
        board.economise(strictly=True)
    assert all(nodes.run(simulate) for _ in range(3)) and nodes.most < MEMORY
