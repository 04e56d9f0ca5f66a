"""What Slurm knows of a job, and what a job asks of Slurm. It may always fail to answer."""

import math
import os
import re
import signal
from collections.abc import Collection
from dataclasses import dataclass

from msgspec import Struct

from lockstep.cluster.hosts import remote

_DURATION = re.compile(r"(?:(\d+)-)?(\d+):(\d+):(\d+)")
_NEEDS = (
    *("Features", "Reservation", "TresPerNode", "TresPerJob", "TresPerTask"),
    *("MinCPUsNode", "MinMemoryNode", "MinMemoryCPU", "MinTmpDiskNode"),
)


@dataclass(frozen=True)
class State:
    """Of a start of a job that still has its hosts."""

    can_requeue: bool
    preempted: bool  # Its grace time has begun.
    chose_hosts: bool  # It was submitted with --nodelist.
    partition: str
    excluded: str  # A list of hosts, in Slurm's short form.
    needs: str  # All else that it asks of a host. Only Slurm can tell which hosts have that.
    elapsed_s: float
    limit_s: float


class Start(Struct, frozen=True):
    """One start of a job. A requeued job keeps its id."""

    cluster: str
    job: str  # In an array it is ARRAY_TASK, as the last task's own id also means the whole array.
    restarts: int

    @classmethod
    def this(cls) -> "Start":
        job, task = str(remote.slurm_job()), os.environ.get("SLURM_ARRAY_TASK_ID")
        return cls(
            os.environ.get("SLURM_CLUSTER_NAME", ""),
            f"{os.environ['SLURM_ARRAY_JOB_ID']}_{task}" if task else job,
            int(os.environ.get("SLURM_RESTART_COUNT") or 0),
        )

    def state(self) -> State | None:
        fields = self._fields()
        if not fields or not self._is_running(fields):
            return None
        return State(
            can_requeue=fields.get("Requeue") == "1" and fields.get("BatchFlag") != "0",
            preempted=fields.get("PreemptTime", "None") != "None",
            chose_hosts=fields.get("ReqNodeList", "(null)") != "(null)",
            partition=fields.get("Partition", ""),
            excluded=fields.get("ExcNodeList", "").removeprefix("(null)"),
            needs=" ".join(f"{name}={fields[name]}" for name in _NEEDS if name in fields),
            elapsed_s=_seconds(fields.get("RunTime", "")) or 0.0,
            limit_s=_seconds(fields.get("TimeLimit", "")) or math.inf,
        )

    def has_ended(self) -> bool:
        """Only if Slurm says so."""
        fields = self._fields()
        return fields is not None and not self._is_running(fields)

    def was_killed(self) -> bool:
        """Whether it ends because its script got SIGKILL. A cancel begins with SIGTERM."""
        fields = self._fields() or {}
        failing = fields.get("JobState") in ("COMPLETING", "FAILED") and self._is_this(fields)
        return failing and fields.get("ExitCode") == f"0:{signal.SIGKILL:d}"

    def has_lost(self, host: str) -> bool:
        """Asks about the job, as `PrivateData=nodes` hides the hosts' states.

        While a job ends, `NodeList` has only the hosts that are still busy, and the details all.
        """
        worked, text = remote.ask_slurm(["scontrol", "--details", "show", "job", self.job])
        lists = re.findall(r"^ +Nodes=(\S+)", text, re.M) or re.findall(r" NodeList=(\S+)", text)
        if worked and lists:
            worked, names = remote.ask_slurm(["scontrol", "show", "hostnames", ",".join(lists)])
            return worked and host not in names.split()
        return False

    def requeue(self, hosts: Collection[str] | None = None) -> bool:
        """`hosts` replace its `--nodelist`. Slurm allows that as soon as the job is requeued."""
        if hosts is None:
            return remote.ask_slurm(["scontrol", "requeue", self.job])[0]
        handler = signal.signal(signal.SIGTERM, signal.SIG_IGN)
        wish = ["scontrol", "update", f"JobId={self.job}", f"ReqNodeList={','.join(hosts)}"]
        if not self.requeue():
            signal.signal(signal.SIGTERM, handler)
            return False
        if not remote.ask_slurm(wish)[0]:
            # After the loss of a host, Slurm may refuse until the job's last process has ended.
            # It keeps a request for 5 s, so the caller leaves one behind, and exits.
            remote.ask_slurm(wish, timeout_s=1)
        return True

    def cancel(self) -> bool:
        return remote.ask_slurm(["scancel", self.job])[0]

    def _fields(self) -> dict[str, str] | None:
        """Empty for a job that Slurm has forgotten."""
        if self.cluster != Start.this().cluster:
            return None
        worked, text = remote.ask_slurm(["scontrol", "show", "job", self.job])
        if not worked:
            return {} if "Invalid job id" in text else None
        # The job's name has the first line. Its comment and its paths follow Slurm's own fields.
        fields = dict(reversed(re.findall(r"(\w+)=(\S*)", text.partition("\n")[2])))
        return fields if "JobState" in fields else None

    def _is_running(self, fields: dict[str, str]) -> bool:
        running = ("RUNNING", "CONFIGURING", "SUSPENDED", "STOPPED", "RESIZING", "SIGNALING")
        return fields.get("JobState") in running and self._is_this(fields)

    def _is_this(self, fields: dict[str, str]) -> bool:
        return fields.get("Restarts") == str(self.restarts)


def use_own_ids() -> None:
    """A job inherits these variables from a job that submits it, and Slurm never clears them."""
    job = str(remote.slurm_job())
    worked, text = remote.ask_slurm(["scontrol", "show", "job", job])
    for record in re.split(r"^(?=JobId=)", text, flags=re.M) if worked else ():
        ids = re.match(rf"JobId={job} (?:ArrayJobId=(\d+) ArrayTaskId=(\d+) )?", record)
        if ids and (restarts := re.search(r"\bRestarts=(\d+)", record.partition("\n")[2])):
            os.environ["SLURM_ARRAY_JOB_ID"], os.environ["SLURM_ARRAY_TASK_ID"] = ids.groups("")
            os.environ["SLURM_RESTART_COUNT"] = restarts[1]


def in_service(hosts: Collection[str], job: State | None = None) -> list[str]:
    """Those that Slurm may give to a job, or to this one. If it hides their states, none."""
    if job and job.excluded:
        worked, names = remote.ask_slurm(["scontrol", "show", "hostnames", job.excluded])
        if not (worked and (hosts := set(hosts).difference(names.split()))):
            return []
    states = "--states=idle,allocated,mixed,completing"
    ask = ["sinfo", "--noheader", "--Node", "--responding", states, "-n", ",".join(hosts)]
    ask += [f"--partition={job.partition}"] if job and job.partition else []
    worked, text = remote.ask_slurm([*ask, "-o", "%N %T"])
    lines = map(str.split, text.splitlines() if worked else ())
    return sorted({each[0] for each in lines if each[0] in hosts and "drain" not in each[-1]})


def _seconds(duration: str) -> float | None:
    if not (match := _DURATION.fullmatch(duration)):
        return None
    days, hours, minutes, seconds = map(int, match.groups("0"))
    return ((days * 24 + hours) * 60 + minutes) * 60 + seconds
