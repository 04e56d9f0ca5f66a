"""In a batch job's cluster, a user's order is confirmed only if it outlasts the job."""

import pytest

from lockstep.protocol import client
from lockstep.protocol.record import Phase
from tests.simulation import faults, users
from tests.simulation.ordering import call
from tests.simulation.stories import RUN, Story
from tests.simulation.test_steering import steer


class Job(Story):
    is_jobs = True

    def __init__(self, **options):
        self.handed_on, self.trouble = (), ""
        super().__init__(steps=9999, **options)
        self.reach(3).owners[RUN].holds = 1

    def hand_on(self, note):
        if not self.trouble:
            self.handed_on = max(self.handed_on, note.steering, key=len)
        return self.trouble


@pytest.fixture(autouse=True)
def the_owner_is_the_job(monkeypatch):
    ask = users.Client.ask

    def as_job(self, request, *patience):
        is_jobs = isinstance(self, users.Owner) and isinstance(request, client.JobsOwn)
        return ask(self, client.FromJob(request) if is_jobs else request, *patience)

    monkeypatch.setattr(users.Client, "ask", as_job)


@pytest.mark.parametrize("seed", range(2))
def test_each_confirmed_change_has_been_handed_on(seed):
    job, outcomes = Job(seed=seed), set()
    for value in range(5):
        job.trouble = "the disk is full" if value % 3 == 1 else ""
        job.spawn(faults.kill_leader(job, 1), job.random.uniform(0, 0.3))
        status = call(job, steer(job.record.spec, value), 8)
        outcomes.add(is_confirmed := isinstance(status, client.RunStatus))
        assert not is_confirmed or job.handed_on == status.record.spec.steering
        assert not (is_confirmed and job.trouble)
        job.wait(4)
    assert outcomes == {True, False}


def test_only_the_job_resumes_its_run():
    job = Job()
    assert isinstance(call(job, client.Cancel(RUN, to_change=True)), client.Refused)
    assert call(job, client.Cancel(RUN)).record.phase is Phase.CANCELLED
    for request in (client.Resume(RUN), client.Submit("other", job.record.spec)):
        assert isinstance(call(job, request), client.Refused)
    assert not call(job, client.FromJob(client.Resume(RUN))).record.phase.stopped
