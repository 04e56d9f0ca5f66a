"""Prints this machine's CPU time by kind and by program, and its network's and disks' use."""

import collections
import json
import time

import psutil

while True:
    programs = collections.Counter()
    for each in psutil.process_iter(["name", "cpu_times"]):
        programs[each.info["name"]] += sum((each.info["cpu_times"] or [0])[:2])
    row = {"at": time.time(), "cpu": psutil.cpu_times()._asdict()}
    row["programs"] = {name: s for name, s in programs.items() if s > 0.2}
    row["net"] = {name: each[:4] for name, each in psutil.net_io_counters(True).items()}
    row["disk_ms"] = psutil.disk_io_counters().busy_time
    print(json.dumps(row), flush=True)
    time.sleep(2)
