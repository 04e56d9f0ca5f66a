"""Real Slurm on separate hosts: namespaces around one switch, which has no way out.

Each host has its own name, address, processes, boot id, core locks, /dev/shm and `disk`.
"""

import contextlib
import os
import shutil
import signal
import subprocess
import tempfile
import uuid
from pathlib import Path

from tests.waiting import eventually

HOSTS = ("n1", "n2", "n3")
CONFIGURATION = """\
ClusterName=test
SlurmctldHost=login(10.0.0.100)
SlurmUser=root
AuthInfo=socket={folder}/munge,cred_expire=5
StateSaveLocation={folder}/state
SlurmdSpoolDir={folder}/spool-%n
SlurmctldPidFile={folder}/slurmctld.pid
SlurmdPidFile={folder}/%n.pid
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
SelectType=select/cons_tres
SelectTypeParameters=CR_Core_Memory
DefMemPerCPU=4000
PrivateData=nodes
PreemptType=preempt/partition_prio
PreemptMode=REQUEUE
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0,sched_interval=2,bf_interval=2
TopologyPlugin=topology/tree
MailProg=/bin/true
ReturnToService=2
NodeName=n[1-3] NodeAddr=10.0.0.[1-3] CPUs=1 RealMemory=4000
PartitionName=all Nodes=ALL Default=YES State=UP
PartitionName=urgent Nodes=ALL PriorityTier=2 State=UP
"""
TOPOLOGY = """\
SwitchName=odd Nodes=n[1,3]
SwitchName=even Nodes=n2
SwitchName=spine Switches=odd,even
"""
BOOT = """\
set -e
hostname $1
mount --bind $2/hosts /etc/hosts
mount --bind $2/$1.boot /proc/sys/kernel/random/boot_id
mount --bind $2/$1.disk $2/disk
mount -t tmpfs tmpfs /dev/shm
mount -t sysfs sysfs $2/sys
mount --bind $2/sys/devices /sys/devices
ip link set lo up
echo up
while :; do sleep 3600 & wait; done
"""


def is_possible():
    tools = ("slurmctld", "slurmd", "sbatch", "munged", "unshare", "nsenter", "ip", "setpriv")
    if os.geteuid() != 0 or not all(map(shutil.which, tools)):
        return False
    trial = ["unshare", "--net", "--pid", "--fork", "--mount-proc", "true"]
    return subprocess.run(trial, capture_output=True).returncode == 0


class Site(contextlib.ExitStack):
    """Calling it runs a command on the login host, and returns its output."""

    def start(self):
        folder = Path(self.enter_context(tempfile.TemporaryDirectory()))  # Short, for sockets.
        self._folder, self._inits, self.disk = folder, {}, folder / "disk"
        self.disk.mkdir()
        (folder / "sys").mkdir()
        (folder / "slurm.conf").write_text(CONFIGURATION.format(folder=folder))
        (folder / "topology.conf").write_text(TOPOLOGY)
        names = "".join(f"10.0.0.{name[1]} {name}\n" for name in HOSTS)
        (folder / "hosts").write_text(f"127.0.0.1 localhost\n10.0.0.100 login\n{names}")
        (folder / "key").write_bytes(os.urandom(64))
        (folder / "key").chmod(0o600)
        # PrivateData hides nothing from root, so jobs get the `sinfo` that a user would.
        folder.chmod(0o755)
        (folder / "bin").mkdir()
        sinfo = shutil.which("sinfo")
        (folder / "bin/sinfo").write_text(f'#!/bin/sh\nexec setpriv --reuid=65534 {sinfo} "$@"\n')
        (folder / "bin/sinfo").chmod(0o755)
        path = f"{folder}/bin:{os.environ['PATH']}"
        environment = {**os.environ, "SLURM_CONF": str(folder / "slurm.conf"), "PATH": path}
        self._options = {"env": environment, "text": True}

        self._boot("login")
        self._ip("login", "link add switch address 02:00:00:00:00:01 up type bridge")
        self._ip("login", "addr add 10.0.0.100/24 dev switch")
        for name in HOSTS:
            self._boot(name)
            self._ip(name, f"link add eth0 type veth peer name {name}")
            self._ip(name, f"addr add 10.0.0.{name[1]}/24 dev eth0", "link set eth0 up")
            move = ["ip", "link", "set", name, "netns", self._inits["login"]]
            subprocess.check_call(["nsenter", "--net", "--target", self._inits[name], *move])
            self._ip("login", f"link set {name} master switch up")
        files = (f"--{name}-file={folder}/{name}" for name in ("key", "pid", "seed"))
        self._spawn("munged", "--foreground", "--force", f"--socket={folder}/munge", *files)
        eventually((folder / "munge").exists)
        self._spawn(*self._on("login"), "slurmctld", "-D")
        for name in HOSTS:
            self._spawn(*self._on(name), "slurmd", "-D")
        self.callback(self._switch_off)
        eventually(lambda: self(sinfo, "-h", "-p", "all", "-o", "%D %t") == "3 idle")
        assert "n1" not in self("sh", "-c", "sinfo --Node --all 2>&1; true")

    def __call__(self, *command):
        command = [*self._on("login"), *map(str, command)]
        return subprocess.check_output(command, **self._options).strip()

    def show_nodes(self):
        """As at a site without `PrivateData`."""
        (self._folder / "bin/sinfo").unlink()

    def cut(self, name):
        """Its processes live on, and still reach the shared folders."""
        self._ip("login", f"link set {name} nomaster")

    def _boot(self, name):
        (self._folder / f"{name}.disk").mkdir()
        (self._folder / f"{name}.boot").write_text(f"{uuid.uuid4()}\n")
        apart = ["unshare", "--net", "--uts", "--pid", "--kill-child", "--mount-proc"]
        script = ["sh", "-c", BOOT, "boot", name, self._folder]
        host = self._spawn(*apart, *script, stdout=subprocess.PIPE)
        assert host.stdout.readline() == "up\n"
        self._inits[name] = Path(f"/proc/{host.pid}/task/{host.pid}/children").read_text().strip()

    def _switch_off(self):
        """All processes of a host end with its first."""
        for init in self._inits.values():
            os.kill(int(init), signal.SIGKILL)
        eventually(lambda: not any(Path("/proc", each).exists() for each in self._inits.values()))

    def _on(self, name):
        spaces = ["--net", "--uts", "--pid", "--mount"]
        return ["nsenter", *spaces, "--target", self._inits[name], f"--wd={Path.cwd()}"]

    def _ip(self, name, *commands):
        for command in commands:
            subprocess.check_call([*self._on(name), "ip", *command.split()])

    def _spawn(self, *command, **more):
        process = self.enter_context(subprocess.Popen(command, **self._options, **more))
        self.callback(process.kill)
        return process
