"""A fault makes the leader rewrite every stopped run at once. No running run waits for that."""

import asyncio
from types import SimpleNamespace

from lockstep.controller import server
from lockstep.controller.core.effects import Swap
from lockstep.net.authority import Authority
from lockstep.net.credentials import Role


def test_few_writes_that_can_wait_are_under_way_and_others_pass_them(tmp_path):
    credential = Authority(tmp_path / "authority").issue(Role.CONTROLLER, "c0")
    config = server.ControllerConfig("c0", "127.0.0.1", 0, credential, "etcd://127.0.0.1:1")
    begun, landed = [], []

    async def main():
        shell, answer = server._Server(config), asyncio.Event()

        async def swap(expect, put):
            begun.extend(put)
            return await answer.wait()

        shell._ledger, shell._wake = SimpleNamespace(swap=swap), lambda: None
        async with asyncio.TaskGroup() as tasks:
            for key in [*["stopped"] * 500, "running"]:
                write = Swap({}, {key: b""}, lambda ok, _: landed.append(ok), key == "stopped")
                tasks.create_task(shell._consult(write))
            await asyncio.sleep(0)
            assert begun == [*["stopped"] * server._PATIENT_WRITES_MAX, "running"]
            answer.set()

    asyncio.run(main())
    assert landed == [True] * 501
