"""The workload of the scripts on overload: many agents on few CPUs, and a client that writes to each guest's disk and checks it."""
import asyncio, contextlib, glob, http.client, json, os, random, re, socket, ssl, subprocess, threading, time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, finish_test, log_step, wait_until

def get_option(name, default):
    return type(default)(os.environ.get(name, default))

HOST_COUNT, VM_COUNT = get_option("HOST_COUNT", 36), get_option("VM_COUNT", 288)
WRITE_INTERVAL, MEMORY_LIMIT_MIB = get_option("WRITE_INTERVAL", 1.0), get_option("MEMORY_LIMIT_MIB", 10000)
ALL_CPUS = sorted(os.sched_getaffinity(0))[-get_option("CPU_COUNT", 4):]

def run_command(command):
    subprocess.run(command, shell=True, check=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, timeout=60)

def start_node(role, index, *flags):
    name = f"host-{index}"
    return subprocess.Popen(["unshare", "--pid", "--fork", "--mount-proc", "--kill-child", "bash", "-c", '"$@"; echo "EXIT $?"', "-",
        "evac", role, "--name", name, "--data-dir", name, "--listen", f"10.99.0.{index}:7400", "--join", "10.99.0.200:7400,10.99.0.1:7400",
        "--token-file", "join-token", "--metrics-listen", f"127.0.0.1:{9000 + index}", "--pprof", *flags],
        stdout=open(f"{name}.log", "a"), stderr=subprocess.STDOUT, start_new_session=True, env={**os.environ, "GOMAXPROCS": "2"})

def start_agent(index):
    start_node("agent", index, "--zone", f"zone-{index % 3}", "--memory", get_option("HOST_MEMORY", "1GiB"), "--disk", get_option("HOST_DISK", "20GiB"), "--link", get_option("LINK", "1Gbit"),
                               "--allow-overcommit", "--notice-source", "none", *get_option("AGENT_FLAGS", "").split())

def call_api(method, timeout=35, server=200, **request):
    connection = http.client.HTTPConnection("api.evac.internal")
    try:
        connection.sock = tls_context.wrap_socket(socket.create_connection((f"10.99.0.{server}", 7403), timeout), server_hostname="api.evac.internal")
        connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.request("POST", "/evac.v1.EvacService/" + method, json.dumps(request).encode(), headers)
        return json.load(connection.getresponse())
    except (OSError, ValueError, http.client.HTTPException) as error:
        return {"code": "no_response", "message": repr(error)}
    finally:
        connection.close()

def list_processes():
    """Return (pid, role, CPU seconds, anonymous MiB) of each agent and gateway."""
    processes = []
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            command = open(f"/proc/{pid}/cmdline").read().split("\0")
            if command[0] == "evac" and command[1] in ("agent", "gateway"):
                fields, pages = open(f"/proc/{pid}/stat").read().rsplit(")", 1)[1].split(), open(f"/proc/{pid}/statm").read().split()
                processes.append((int(pid), command[1], (int(fields[11]) + int(fields[12])) / 100, (int(pages[1]) - int(pages[2])) // 256))
        except (OSError, IndexError):
            pass
    return processes

def set_agent_cpus(cpus):
    for pid, role, *_ in list_processes() * 2:
        for path in glob.glob(f"/proc/{pid}/task/*") if role == "agent" else []:
            with contextlib.suppress(OSError):
                os.sched_setaffinity(int(os.path.basename(path)), cpus)

def restore_cpus():
    """Includes the processes that have inherited the restriction."""
    for _ in range(3):
        for path in glob.glob("/proc/[0-9]*/task/*"):
            with contextlib.suppress(OSError):
                os.sched_setaffinity(int(os.path.basename(path)), ALL_CPUS)

def enforce_memory_limit():
    while True:
        total = sum(process[3] for process in list_processes())
        if total > MEMORY_LIMIT_MIB:
            finish_test(1, f"the agents use {total} MiB, over the limit of {MEMORY_LIMIT_MIB} MiB")
        time.sleep(1)

def start_cluster(init_flags=""):
    global tls_context, headers
    run_command(f"evac init --data-dir host-1 {init_flags} && cp host-1/join-token host-1/admin-credentials.json .")
    os.environ.update(EVAC_SERVER="10.99.0.200", EVAC_CREDENTIALS=os.path.abspath("admin-credentials.json"))
    credentials = json.load(open("admin-credentials.json"))
    tls_context = ssl.create_default_context(cadata=credentials["ca_certificate"])
    headers = {"Authorization": "Bearer " + credentials["token"], "Content-Type": "application/json"}
    threading.Thread(target=enforce_memory_limit, daemon=True).start()
    start_node("gateway", 200)
    for index in range(1, HOST_COUNT + 1):
        start_agent(index)
    if not wait_until(90, lambda: call_api("GetStatus").get("hostCounts", {}).get("ready") == HOST_COUNT):
        finish_test(2, f"expected {HOST_COUNT} ready agents")

def create_vm(index, **spec):
    for _ in range(5):
        response = call_api("CreateVM", spec={"name": f"vm-{index}", "memoryBytes": 2 << 20, "diskBytes": get_option("DISK_MIB", 4) << 20, **spec})
        if "code" not in response:
            response = call_api("StartVM", name=f"vm-{index}")
        if "code" not in response:
            return response["vm"]["address"]
    finish_test(2, f"create vm-{index}: {response}")

class Writer:
    """Writes increasing versions to the blocks of one VM. A block must have its acknowledged version or a later attempted one."""
    def __init__(self, address):
        self.address, self.versions, self.version, self.ack_count, self.ack_time, self.boots, self.errors = address, {}, 0, 0, 0, [], []
        self.is_audited = False

    async def call_command(self, *words):
        self.writer.write((f"*{len(words)}\r\n" + "".join(f"${len(str(word))}\r\n{word}\r\n" for word in words)).encode())
        line = (await self.reader.readuntil(b"\r\n"))[:-2].decode("latin1")
        return (await self.reader.readexactly(int(line[1:]) + 2))[:-2].decode("latin1") if line.startswith("$") else line

    async def audit_blocks(self):
        for block, allowed in self.versions.items():
            value = await self.call_command("DISK.READ", block)
            if value not in allowed:
                self.errors.append(f"{self.address} block {block} has {value[:60]!r}, expected one of {allowed}")

    async def run_session(self):
        self.reader, self.writer = await asyncio.wait_for(asyncio.open_connection(self.address, 6379), 3)
        client = self.writer.get_extra_info("socket")
        client.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for option, value in ((socket.TCP_KEEPIDLE, 3), (socket.TCP_KEEPINTVL, 3), (socket.TCP_USER_TIMEOUT, 900_000)):
            client.setsockopt(socket.IPPROTO_TCP, option, value)
        boot = re.search(r"boot_id:(\S+)", await self.call_command("VM.INFO"))[1]
        if boot not in self.boots:
            self.boots.append(boot)
            await self.audit_blocks()
        while not is_final_audit.is_set():
            self.version += 1
            block, value = random.randrange(32) * 31, f"{self.address}:{self.version}"
            self.versions.setdefault(block, [""]).append(value)
            if await self.call_command("DISK.WRITE", block, value) == "+OK":
                self.versions[block], self.ack_count, self.ack_time = [value], self.ack_count + 1, time.time()
            await asyncio.sleep(random.uniform(0, 2 * WRITE_INTERVAL))
        await self.audit_blocks()
        self.is_audited = True

    async def run_sessions(self):
        while not self.is_audited:
            try:
                await self.run_session()
            except (OSError, EOFError, asyncio.TimeoutError):
                await asyncio.sleep(1)

is_final_audit = threading.Event()

def start_writers(addresses):
    writers = [Writer(address) for address in addresses]
    async def run_writers():
        await asyncio.gather(*(writer.run_sessions() for writer in writers))
    subprocess.run("sysctl -qew net.ipv4.tcp_rto_max_ms=2000 net.ipv4.tcp_retries2=255", shell=True)
    threading.Thread(target=lambda: asyncio.run(run_writers()), daemon=True).start()
    return writers

def create_stopped_vm(index):
    for _ in range(5):
        response = call_api("CreateVM", spec={"name": f"idle-{index}", "memoryBytes": 2 << 20, "diskBytes": 1 << 20}, stopped=True)
        if "code" not in response:
            return
    finish_test(2, f"create idle-{index}: {response}")

def get_problems():
    status = call_api("GetStatus", timeout=10)
    return [status["code"]] if "code" in status else sorted({problem["kind"].removeprefix("PROBLEM_KIND_").lower() for problem in status.get("problems", [])})

def measure_interval():
    """Print ten seconds of measurements, and return whether the cluster is healthy."""
    def read_counters():
        return time.time(), sum(process[2] for process in list_processes()), sum(writer.ack_count for writer in writers)
    before = read_counters()
    problems = get_problems()
    time.sleep(max(before[0] + 10 - time.time(), 0))
    duration, cpu_seconds, ack_count = (after - earlier for after, earlier in zip(read_counters(), before))
    stalled_count = sum(time.time() - writer.ack_time > 10 for writer in writers)
    log_step(f"{cpu_seconds / duration:.1f} of {len(ALL_CPUS)} CPUs, {sum(process[3] for process in list_processes())} MiB, {ack_count / duration:.0f} writes/s, "
        f"{stalled_count} stalled guests, {sum(len(writer.boots[1:]) for writer in writers)} restarts, problems: {' '.join(problems) or 'none'}")
    return not problems and not stalled_count, cpu_seconds / duration

def run_overload():
    """Creates the cluster, confines its agents to one CPU for OVERLOAD_SECONDS, and returns the writers."""
    global writers
    os.sched_setaffinity(0, ALL_CPUS)
    start_cluster()
    with ThreadPoolExecutor(6) as pool:
        addresses = list(pool.map(create_vm, range(VM_COUNT)))
        list(pool.map(create_stopped_vm, range(get_option("STOPPED_VM_COUNT", 1500))))
    writers = start_writers(addresses)
    measure_interval()
    if not any(measure_interval()[0] for _ in range(4)):
        finish_test(2, "the cluster is not healthy before the overload")
    if not IS_CONTROL:
        set_agent_cpus(ALL_CPUS[:1])
        log_step("all agents share one CPU")
    time.sleep(get_option("OVERLOAD_SECONDS", 40))
    restore_cpus()
    log_step(f"the agents have all {len(ALL_CPUS)} CPUs")
    return writers
