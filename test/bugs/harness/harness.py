"""The library of the scripts whose steps are in Python. They run through run_python of harness.sh, which describes the environment.

The functions control one cluster of plain processes. A Cluster has hosts that can crash, and a script can have several.
"""
import contextlib, glob, json, os, re, shutil, signal, socket, subprocess, sys, threading, time, traceback

BLOCK_BYTES = 4096
STORE_URL = "http://10.99.0.250:9000/evac"
IS_CONTROL = os.environ.get("CONTROL") == "1"
START_TIME = time.time()
processes, default_agent_flags, latest_agent_flags = {}, [], {}


def finish_test(exit_status, message):
    print(("OK: ", "BUG: ", "HARNESS ERROR: ")[exit_status] + message, flush=True)
    os._exit(exit_status)


def report_success(message): finish_test(0, message)
def report_bug(message): finish_test(1, message)
def abort_setup(message): finish_test(2, message)
def log_step(*words): print(f"[{time.time() - START_TIME:5.1f} s]", *words, flush=True)


sys.excepthook = lambda *error: abort_setup("".join(traceback.format_exception(*error)))


def wait_until(timeout_seconds, predicate, interval_seconds=0.2):
    """Returns the first true result of predicate, or None after timeout_seconds."""
    deadline = time.time() + timeout_seconds
    while time.time() < deadline:
        with contextlib.suppress(OSError, RuntimeError, ValueError, KeyError):
            if result := predicate():
                return result
        time.sleep(interval_seconds)


def require_within(timeout_seconds, description, predicate, interval_seconds=0.2):
    return wait_until(timeout_seconds, predicate, interval_seconds) or abort_setup(f"timeout of {timeout_seconds} s: {description}")


# Commands

def run_evac(*arguments, is_required=True, is_logged=False, program="evac", environment=None):
    arguments = [str(argument) for argument in arguments]
    result = subprocess.run([program, *arguments], env=environment, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    result.output = (result.stdout + result.stderr).strip()
    if is_logged:
        log_step("evac", *arguments, f"-> exit status {result.returncode}", *("\n        " + line for line in result.output.splitlines()))
    if is_required and result.returncode:
        raise RuntimeError(f"evac {' '.join(arguments)}: {result.output}")
    return result


def run_evac_line(line, is_required=True, timeout=60): return run_evac(*line.split(), "--timeout", f"{timeout}s", is_required=is_required)
def query_evac(*arguments): return json.loads(run_evac(*arguments, "-o", "json", "--timeout", "20s").stdout)
def count_ready_agents(): return len(query_evac("host", "list", "--role", "agent", "--state", "ready").get("hosts", []))
def get_vm(name): return query_evac("vm", "show", name)["vm"]
def get_phase(name): return (get_vm(name).get("rollout") or {}).get("phase", "").removeprefix("ROLLOUT_PHASE_")
def get_vm_row(name): return next(line.split() for line in run_evac_line("vm list", timeout=5).stdout.splitlines() if line.startswith(name + " "))
def get_vm_state(name): return get_vm_row(name)[1]
def get_vm_address(name): return get_vm(name)["address"]
def get_holder(name): return re.findall(r"host (\S+) has its memory", run_evac_line(f"vm show {name}").stdout)[0]
def list_events(name): return run_evac_line(f"events --vm {name}").stdout
def list_snapshots(name): return [snapshot["name"] for snapshot in query_evac("vm", "snapshot", "list", name)["snapshots"]]


def import_image(name, size_bytes=1 << 20):
    with open(name + ".raw", "wb") as image:
        image.write(os.urandom(size_bytes))
    require_within(30, f"import of the image {name}", lambda: run_evac("image", "import", name, name + ".raw"))


def write_manifest(**fields):
    entry = {"name": "db", "driver": "process", "memory": "32MiB", "disk": "64MiB", "labels": {"app": "db"}, "probe": {"port": 6379}, **fields}
    with open("manifest.yaml", "w") as manifest:
        json.dump({"vms": [{key: value for key, value in entry.items() if value is not None}]}, manifest)


# Nodes

def start_process(name, *command):
    processes[name] = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=open(name + ".log", "a"), stderr=subprocess.STDOUT, start_new_session=True)
    return processes[name]


def list_children(pid):
    return [int(word) for word in subprocess.run(["pgrep", "--parent", str(pid)], capture_output=True, text=True).stdout.split()]


def start_store(port=9000):
    process = start_process("store", "evac", "drill", "object-store", "--listen", f"10.99.0.250:{port}", "--data-dir", "store")
    require_within(10, "start of the object store", lambda: socket.create_connection(("10.99.0.250", port)))
    return process


def initialize_cluster(directory, *flags, program="evac"):
    run_evac("init", "--data-dir", f"{directory}/host-1", *flags, program=program)
    for name in ("join-token", "admin-credentials.json"):
        shutil.copy(f"{directory}/host-1/{name}", directory)


def list_node_flags(name, index, directory=".", subnet="10.99.0", seed_indexes=(1, 100)):
    return ["--name", name, "--data-dir", f"{directory}/{name}", "--listen", f"{subnet}.{index}:7400", "--token-file", f"{directory}/join-token",
            "--join", ",".join(f"{subnet}.{seed}:7400" for seed in seed_indexes), "--metrics-listen", "off"]


def list_agent_flags(index):
    return ["--zone", f"zone-{index % 3}", "--memory", "1GiB", "--disk", "20GiB", "--link", "1Gbit", "--allow-overcommit", "--notice-source", "none"]


def start_agent(index, *flags):
    """Splits flags at spaces. A later flag overrides a default. Without flags, the agent has those of its last start."""
    latest_agent_flags[index] = " ".join(flags).split() or latest_agent_flags.get(index, [])
    name = f"host-{index}"
    start_process(name, "evac", "agent", *list_node_flags(name, index), *list_agent_flags(index), *default_agent_flags, *latest_agent_flags[index])


def start_nodes(flags_by_index, init_flags=(), gateway_flags=()):
    initialize_cluster(".", *init_flags)
    os.environ.update(EVAC_CREDENTIALS=os.path.abspath("admin-credentials.json"), EVAC_SERVER="10.99.0.100")
    start_process("gateway", "evac", "gateway", *list_node_flags("gateway", 100), *gateway_flags)
    for index, flags in flags_by_index.items():
        start_agent(index, flags)
    require_within(90, f"{len(flags_by_index)} ready agents", lambda: count_ready_agents() == len(flags_by_index))


def start_cluster(host_count, *agent_flags, has_store=True):
    if has_store:
        start_store()
    store_flags = ("--object-store", STORE_URL, "--object-store-key", os.path.abspath("store-key")) if has_store else ()
    start_nodes({index: " ".join(agent_flags) for index in range(1, host_count + 1)}, store_flags)


def start_single_zone_cluster(flags_by_index):
    default_agent_flags[:] = ["--zone", "zone-a"]
    start_nodes(flags_by_index, gateway_flags=default_agent_flags)


def kill_agent(name):
    processes[name].kill()
    processes[name].wait()


def power_off_host(name):
    """Kills the agent with the keeper and the guests that it has started."""
    processes[name].send_signal(signal.SIGSTOP)
    children = list_children(processes[name].pid)
    kill_agent(name)
    for pid in children:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)


# Host pools with provider.py

def start_controllers(memory_bytes, disk_bytes, link="1Gbit", has_store=True):
    shutil.copy(os.path.join(os.path.dirname(__file__), "provider.py"), "provider")
    with open("provider.json", "w") as settings:
        json.dump({"link": link, "types": {"standard": [memory_bytes, disk_bytes]}}, settings)
    start_cluster(3, "--memory 4KiB --disk 4KiB --lifecycle on-demand --pool-provider test=exec:" + os.path.abspath("provider"), has_store=has_store)


def apply_pool(**fields):
    with open("pool.yaml", "w") as manifest:
        json.dump({"host_pools": [{"name": "main", "provider": "test", "instance_types": ["standard"], **fields}]}, manifest)
    require_within(30, "evac apply of the pool", lambda: run_evac("apply", "-f", "pool.yaml"))


def list_running_instances(): return [instance["id"] for instance in json.load(open("state.json"))["instances"] if not instance.get("terminated")]
def count_ready_hosts(): return sum(host["name"].startswith("pool-") for host in query_evac("host", "list", "--state", "ready")["hosts"])


# Guests

class Guest:
    def __init__(self, address, timeout_seconds=10):
        self.socket = socket.create_connection((address, 6379), timeout_seconds)
        self.reader = self.socket.makefile("rb")

    def call_command(self, *words):
        """Returns the value of a bulk reply, or else the reply's line with its type prefix."""
        self.socket.sendall((f"*{len(words)}\r\n" + "".join(f"${len(str(word))}\r\n{word}\r\n" for word in words)).encode())
        line = self.reader.readline()
        if not line:
            raise ConnectionError("the guest has closed the connection")
        line = line[:-2].decode("latin1")
        return self.reader.read(int(line[1:]) + 2)[:-2].decode("latin1") if line[0] == "$" and line[1:].isdigit() else line

    def require_reply(self, *words):
        if (reply := self.call_command(*words)).startswith("-"):
            raise OSError(f"the guest has replied {reply!r} to {words[0]}")
        return reply

    def write_block(self, block, value): self.require_reply("DISK.WRITE", block, value)
    def read_block(self, block): return self.call_command("DISK.READ", block)

    def close(self):
        self.reader.close()
        self.socket.close()


def query_guest(address, command, timeout_seconds=3):
    with contextlib.closing(Guest(address, timeout_seconds)) as guest:
        return guest.call_command(*command.split())


def create_vm_with_marker(name, flags):
    """Waits until the guest has filled its memory, stores the key marker there, and returns the VM's address."""
    require_within(20, f"{name} was not created", lambda: run_evac_line(f"vm create {name} --disk 16MiB {flags}"), 1)
    address = get_vm_address(name)
    require_within(60, f"{name} has not filled its memory", lambda: "filled:1" in query_guest(address, "VM.INFO"))
    query_guest(address, "SET marker stored")
    return address


def has_kept_memory(address): return "stored" in require_within(60, "the guest has not answered", lambda: query_guest(address, "GET marker"))


class Cluster:
    """The nodes are in 10.99.INDEX.0/24. Each host has its own PID namespace, so that crash_hosts also ends its keeper and guests."""

    def __init__(self, index, agent_count, init_flags=(), agent_flags=(), program="evac"):
        self.index, self.program, self.agent_flags, self.hosts, self.agents = index, program, agent_flags, {}, {}
        self.directory, self.key_file, self.server = f"cluster-{index}", f"cluster-{index}.key", f"10.99.{index}.100"
        os.mkdir(self.directory)
        key_flags = ("--object-store-key", self.key_file) if "--object-store" in init_flags else ()
        initialize_cluster(self.directory, "--vm-network", f"10.{200 + index}.0.0/16", *init_flags, *key_flags, program=program)
        for host in range(1, agent_count + 1):
            self.start_agent(host)
        self.start_gateway()
        self.wait_for_agents(agent_count)
        require_within(60, "evac status --check", lambda: self.run_evac("status", "--check").returncode == 0)

    def list_node_flags(self, name, host): return list_node_flags(name, host, self.directory, f"10.99.{self.index}", (1, 2, 3, 100))

    def start_gateway(self):
        self.gateway = start_process(f"{self.directory}-gateway", self.program, "gateway", "--tun", f"evac{self.index}", *self.list_node_flags("gateway", 100))

    def start_agent(self, host, *flags):
        if host not in self.hosts:
            self.hosts[host] = subprocess.Popen("unshare --pid --fork --mount-proc --kill-child bash -c".split() + ["while :; do sleep 1000; done"], stderr=subprocess.DEVNULL)
        init_pid = require_within(5, "start of a PID namespace", lambda: list_children(self.hosts[host].pid))[0]
        self.agents[host] = start_process(
            f"{self.directory}-host-{host}", "nsenter", "--target", str(init_pid), "--pid", "--mount", f"--wd={os.getcwd()}", self.program, "agent",
            *self.list_node_flags(f"host-{host}", host), *list_agent_flags(host), "--no-standby", *self.agent_flags, *flags)

    def signal_agent(self, host, signal_number):
        for pid in list_children(self.agents[host].pid):
            os.kill(pid, signal_number)
        if signal_number == signal.SIGCONT:
            self.agents[host].send_signal(signal_number)

    def crash_hosts(self, *hosts):
        for host in hosts:
            self.hosts[host].kill()
        for host in hosts:
            self.hosts.pop(host).wait()
            self.agents[host].send_signal(signal.SIGCONT)
            self.agents.pop(host).wait()

    def crash_cluster(self):
        self.gateway.kill()
        self.crash_hosts(*list(self.hosts))
        self.gateway.wait()

    def run_evac(self, *arguments, is_logged=False, is_required=False):
        environment = dict(os.environ, EVAC_SERVER=self.server, EVAC_CREDENTIALS=f"{self.directory}/admin-credentials.json")
        return run_evac(*arguments, is_required=is_required, is_logged=is_logged, program=self.program, environment=environment)

    def run_setup(self, *arguments): return self.run_evac(*arguments, is_required=True)

    def wait_for_agents(self, agent_count):
        list_agents = lambda: json.loads(self.run_evac("host", "list", "--timeout=3s", "--role=agent", "--state=ready", "-o=json").stdout)["hosts"]
        require_within(90, f"{agent_count} ready agents", lambda: len(list_agents()) == agent_count)

    def get_vm_field(self, name, field): return re.findall(rf"^{field}:?\s+(.*)", self.run_evac("vm", "show", name, "--timeout=5s").stdout, re.MULTILINE)
    def list_replica_hosts(self, name): return [int(re.search(r"host-(\d+)", line)[1]) for line in self.get_vm_field(name, "Disk replica")]

    def connect_guest(self, name, timeout_seconds=40):
        list_rows = lambda: [line.split() for line in self.run_evac("vm", "list", "--timeout=5s").stdout.splitlines()]
        guest = require_within(timeout_seconds, f"connection to VM {name}", lambda: [Guest(row[3], 1) for row in list_rows() if row[:2] == [name, "running"]])[0]
        guest.socket.settimeout(60)
        return guest
