#!/usr/bin/env bash
# Two agents pause for seconds beside 14 writers, four other hosts are then lost, and the two resume. evac recover runs twice, without --source.
# Expected: each VM is current or down. CONTROL=1 runs it once. Placement is random, so a run can miss the bug; SEED selects the timing.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

run_python <<'PYTHON'
from harness import *
import random

def apply_manifest(*flags, is_required=True, **fields):
    entry = dict(name="db", memory="8MiB", disk="8MiB", driver="process", labels={"app": "db"}, update={"drain_timeout": "0s"}) | fields
    open("db.yaml", "w").write(json.dumps({"vms": [entry]}))
    return cluster.run_evac("apply", "-f", "db.yaml", *flags, is_logged=True, is_required=is_required)


start_store()
seed = int(os.environ.get("SEED", 13)); rng = random.Random(seed)
cluster = Cluster(1, 7, ("--group-size", rng.choice(["3", "3", "5"]), *(("--object-store", STORE_URL) if seed % 2 else ())))
names = [f"db-{i}" for i in range(1, 15)]
apply_manifest(count=len(names))
addresses = {row.split()[0]: row.split()[3] for row in cluster.run_setup("vm", "list").stdout.splitlines()[1:]}
acknowledged, is_writing = {name: 0 for name in names}, True
def write_blocks(name):
    counter = 0
    while is_writing:
        try:
            guest = Guest(addresses[name], 2)
            while is_writing:
                counter += 1
                if guest.call_command("DISK.WRITE", 1, counter) == "+OK": acknowledged[name] = counter
                time.sleep(0.1)
        except OSError: time.sleep(0.2)
threads = [threading.Thread(target=write_blocks, args=(name,)) for name in names]
[thread.start() for thread in threads]
time.sleep(3)
hosts = list(range(1, 8)); rng.shuffle(hosts)
early, mode = hosts[:2], rng.choice(["pause", "pause", "backup"])
if seed % 3 == 0:
    for name in names[:4]: cluster.run_evac("vm", "stop", name)
for host in early:
    if mode == "crash": cluster.crash_hosts(host)
    else: cluster.signal_agent(host, signal.SIGSTOP)
    if mode == "backup":
        subprocess.run(f"cp -a --sparse=always cluster-1/host-{host} backup-{host}", shell=True); cluster.signal_agent(host, signal.SIGCONT)
    time.sleep(delay := rng.choice([1.5, 2.5, 4, 7]))
    log_step(mode, host, delay)
late = hosts[2:2 + rng.choice([4, 4, 3])]
cluster.crash_hosts(*late, *(early if mode == "backup" else ()))
time.sleep(3); is_writing = False; [thread.join() for thread in threads]
for host in early:
    if mode == "backup": subprocess.run(f"rm -r cluster-1/host-{host}; mv backup-{host} cluster-1/host-{host}", shell=True)
    cluster.signal_agent(host, signal.SIGCONT) if mode == "pause" else cluster.start_agent(host)
log_step("lost", late); time.sleep(25)
for attempt in range(1 if IS_CONTROL else 2):
    cluster.run_evac("recover", "--accept-data-loss", is_logged=True); time.sleep(4)
if seed % 3 == 0:
    starts = [threading.Thread(target=cluster.run_evac, args=("vm", "start", name, "--timeout=5s")) for name in names[:4]]; [t.start() for t in starts]; [t.join() for t in starts]
outcomes = {}
def check_vm(name):
    value = wait_until(8, lambda: [Guest(addresses[name], 3).read_block(1)])
    outcomes[name] = "down" if not value else "current" if value[0].isdigit() and int(value[0]) >= acknowledged[name] else f"OLD {value} {acknowledged[name]}"
    if outcomes[name] != "current": log_step(name, outcomes[name])
checks = [threading.Thread(target=check_vm, args=(name,)) for name in names]; [t.start() for t in checks]; [t.join() for t in checks]
values = list(outcomes.values())
finish_test(1 if any("OLD" in v for v in values) else 0, f"seed {seed} {mode}: { {v: values.count(v) for v in values} }")
PYTHON
