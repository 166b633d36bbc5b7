#!/usr/bin/env python3
"""A pool provider that starts each instance as an agent on a loopback address. A termination kills it and deletes its data directory.

A script copies this file into its directory. There, provider.json has "link" and, under "types", the memory and disk bytes of each
instance type. While the file empty-TYPE-LIFECYCLE exists, those launches fail.
"""
import fcntl, json, os, shutil, subprocess, sys

os.chdir(os.path.dirname(os.path.abspath(__file__)))
request, response = json.load(sys.stdin), {}
lock = open("provider.lock", "w")
fcntl.flock(lock, fcntl.LOCK_EX)
state = json.load(open("state.json")) if os.path.exists("state.json") else {"instances": [], "launches": {}, "pids": {}}
settings = json.load(open("provider.json"))


def start_instance(launch, offering):
    index = len(state["instances"]) + 10
    name, address = f"pool-{index}", f"10.99.0.{index}"
    memory_bytes, disk_bytes = settings["types"][offering["instance_type"]]
    with open(f"{name}.token", "w", opener=lambda path, flags: os.open(path, flags, 0o600)) as token_file:
        token_file.write(launch["join_token"])
    log = open(f"{name}.log", "w")
    state["pids"][name] = subprocess.Popen([
        "evac", "agent", "--name", name, "--zone", offering["zone"], "--data-dir", name, "--listen", f"{address}:7400",
        "--join", ",".join(launch["seeds"]), "--token-file", f"{name}.token", "--metrics-listen", "off", "--notice-source", "none",
        "--memory", f"{memory_bytes}B", "--disk", f"{disk_bytes}B", "--link", settings["link"], "--allow-overcommit",
    ], stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True).pid
    state["instances"].append({"id": name, "launch": launch["token"], "address": address, **offering})
    return state["instances"][-1]


def launch_instances(launch):
    failures = []
    for offering in launch["offerings"]:
        if not os.path.exists("empty-{instance_type}-{lifecycle}".format(**offering)):
            return {"instances": [start_instance(launch, offering) for _ in range(launch["count"])], "failures": failures}
        failures.append({"offering": offering, "kind": "no_capacity", "message": "no capacity"})
    return {"instances": [], "failures": failures}


if request["method"] == "list_offerings":
    response["offerings"] = [
        {"instance_type": name, "zone": zone, "lifecycle": lifecycle, "memory_bytes": settings["types"][name][0], "disk_bytes": settings["types"][name][1]}
        for name in request["pool"]["instance_types"] for zone in "abc" for lifecycle in ("spot", "on-demand")]
elif request["method"] == "list_instances":
    response["instances"] = state["instances"]
elif request["method"] == "terminate_instance":
    for instance in state["instances"]:
        if instance["id"] == request["instance_id"] and not instance.get("terminated"):
            instance["terminated"] = True
            subprocess.run(["kill", "-KILL", "--", str(-state["pids"][instance["id"]])])
            shutil.rmtree(instance["id"], ignore_errors=True)
else:
    token = request["launch"]["token"]
    response = state["launches"][token] = state["launches"].get(token) or launch_instances(request["launch"])
with open("state.tmp", "w") as state_file:
    json.dump(state, state_file)
os.rename("state.tmp", "state.json")
json.dump(response, sys.stdout)
