#!/usr/bin/env bash
# Three tails that fit a quarter of the notice are not copied before their holder ends.
# Needs root, evac on PATH, python3, ip, tc, nft, unshare and nsenter. OUT=DIRECTORY keeps the logs. Exit status: 0 correct, 1 bug, 2 harness error.
script_directory=$(mktemp -d) || exit 2; trap 'rm -r "$script_directory"' EXIT
cat >"$script_directory/scenario.py" <<'END_OF_FILE'
from kit import *
get_variable = os.environ.get
def write_blocks(vm, first, count):
    value, blocks = random.randrange(2, 2**31), range(first, first + count)
    try:
        connection = Connection(vm.address, 8)
        for block in blocks: vm.values[block].append(value)
        connection.call_command("DISK.FILL", first, count, value)
        for block in blocks: vm.values[block] = [value]
        counts["writes"] += 1; return True
    except (OSError, GuestError): counts["unacknowledged"] += 1
def run_scenario(cluster):
    vms, (complete, former, revoked) = [], list(cluster.hosts)
    run_parallel(lambda index: vms.append(VM(cluster, f"v{index}", 32)), range(3)); vms.sort(key=lambda vm: vm.name)
    former.extra_arguments = ["--link", "30Mbit"]; cut_power(former); former.power_on(); time.sleep(1.5)
    tail = add_host(cluster, "c", "--link", "15Mbit")
    diskless = [add_host(cluster, zone, "--disk", "8MiB") for zone in "abca"]
    wait_for_hosts(cluster); time.sleep(8)
    for vm, host in zip(vms, (complete, former, diskless[0])):
        start_thread(print_changes, vm); cluster.run_evac("vm", "migrate", vm.name, "--to", host.name)
    def run_writer(vm):
        while vm.is_loaded: write_blocks(vm, random.randrange(7680, 8170), random.choice([1, 1, 3, 20])); time.sleep(0.1)
    for vm in vms: vm.is_loaded = True; vm.threads = [start_thread(run_writer, vm)]
    assert cluster.run_evac("host", "revoke", revoked.name, "--notice", "15s", "--wait", "released").returncode == 0
    cut_power(revoked); assert wait_until(lambda: all(vm.list_holders(False) for vm in vms), 20); time.sleep(1)
    print_line("pause of", former.name); former.is_busy = True; former.send_signal(signal.SIGSTOP); time.sleep(4)
    # The three tails have 8 MiB together, which the tail holder's link carries in 4.5 s.
    run_parallel(lambda vm: write_blocks(vm, 7000, 8 if get_variable("CONTROL") else 680), vms)
    print_line("crash of", complete.name); cut_power(complete); former.is_busy = False; former.send_signal(signal.SIGCONT)
    wait_until(lambda: sum(former in vm.list_holders(False) for vm in vms) >= 2, 10, 0.05)
    assert revoke_host(tail, 20) == "ok"; print_line("notice"); time.sleep(20); cut_power(tail); print_line("deadline")
    for vm in vms: vm.is_loaded = False
    add_host(cluster, "c") # I/O needs a second copy.
    wait_until(lambda: all(former in vm.list_holders() for vm in vms), 20)
    for vm in vms:
        if former not in vm.list_holders(): report_violation("no complete replica", vm.describe_state())
    if not violations: run_parallel(lambda vm: vm.check_disk(70), vms)
os.environ["FIRST_BLOCK"] = "6912"
run_test(run_scenario, "abc", "1Gbit", 400)
END_OF_FILE
cat >"$script_directory/kit.py" <<'END_OF_FILE'
"""Load, block checker and faults for disk tests."""
import collections, fcntl, os, random, signal, socket, struct, subprocess, sys, tempfile, threading, time, traceback, types
from cluster import *
START, violations, counts = time.time(), [], collections.Counter()
def print_line(*words): print(time.strftime("%T"), f"{time.time()-START:6.1f}", " ".join(map(str, words)), flush=True)
def report_violation(*words):
    violations.append(words)
    if len(violations) < 40: print_line("VIOLATION", *words)
def start_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True); thread.start(); return thread
def run_parallel(function, items):
    for thread in [start_thread(function, item) for item in items]: thread.join()
MULTIPLIER, INCREMENT, MASK = 2549297995355413924 << 64 | 4865540595714422341, 6364136223846793005 << 64 | 1442695040888963407, 2**64 - 1
LAST_MULTIPLIER, LAST_INCREMENT = pow(MULTIPLIER, 512, 2**128), sum(pow(MULTIPLIER, index, 2**128) for index in range(512)) * INCREMENT
def encode_word(state):
    high = state >> 64 & MASK; high ^= high >> 32; high = high * 0xda942042e4dd58b5 & MASK; high ^= high >> 48
    return struct.pack("<Q", high * (state & MASK | 1) & MASK)
def matches_value(data, block, value):
    """value is the bytes of a DISK.WRITE, or the seed of a DISK.FILL, of which the first and last words are compared."""
    if isinstance(value, bytes): return data == value
    state, data = value << 64 | block, data.ljust(4096, b"\0")
    return data[:8] == encode_word(state * MULTIPLIER + INCREMENT) and data[-8:] == encode_word(state * LAST_MULTIPLIER + LAST_INCREMENT)
class GuestError(Exception): pass
class Connection:
    def __init__(self, address, timeout=None):
        self.socket = socket.create_connection((address, 6379), 1); self.socket.settimeout(timeout)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for option, value in (socket.TCP_KEEPIDLE, 1), (socket.TCP_KEEPINTVL, 1), (socket.TCP_KEEPCNT, 127), (socket.TCP_NODELAY, 1): self.socket.setsockopt(6, option, value)
        self.reader = self.socket.makefile("rb")
    def send_command(self, *words):
        words = [word if isinstance(word, bytes) else str(word).encode() for word in words]
        self.socket.sendall(b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(word), word) for word in words))
    def read_reply(self):
        line = self.reader.readline()
        if not line.endswith(b"\n"): raise OSError("end of file")
        if line[:1] == b"-": raise GuestError(line)
        if line[:1] != b"$": return line[1:-2]
        data = self.reader.read(int(line[1:]) + 2)
        if len(data) != int(line[1:]) + 2: raise OSError("end of file")
        return data[:-2]
    def call_command(self, *words): self.send_command(*words); return self.read_reply()
class VM:
    def __init__(self, cluster, name, size_mib, *flags):
        self.cluster, self.name, self.block_count, self.threads, self.pending, self.max_stall = cluster, name, size_mib * 256, [], {}, 0
        result = cluster.run_evac("vm", "create", name, "--memory", "4MiB", "--disk", f"{size_mib}MiB", *flags, timeout=60)
        assert result.returncode == 0, result.stderr
        self.address = cluster.require_success("GetVM", name=name)["vm"]["address"]
        self.values = [[1] for _ in range(self.block_count)]
        assert wait_until(self.can_read, 20)
        assert Connection(self.address, 200).call_command("DISK.FILL", 0, self.block_count, 1) == b"OK"
    def get_record(self): return self.cluster.call_api("GetVM", server=self.cluster.gateways[0], timeout=3, name=self.name)[1].get("vm", {})
    def list_holders(self, is_complete=True): return [self.cluster.get_host(replica["host"]) for replica in self.get_record().get("diskReplicas", []) if replica.get("complete", False) == is_complete]
    def get_owner(self): return self.cluster.get_host(self.get_record().get("host"))
    def describe_state(self):
        record = self.get_record()
        return f"{self.name} {record.get('state', '')[9:]} {record.get('stateReason', '')} on {record.get('host')} e{record.get('epoch')} [" + " ".join(replica.get("host", "?") + ("" if replica.get("complete") else "(rebuilding)") + ("(backed)" if replica.get("backed") else "") for replica in record.get("diskReplicas", [])) + "] leaders " + ",".join(group.get("leader", "-") for group in record.get("groups", []))
    def can_read(self):
        try: Connection(self.address, 3).call_command("DISK.READ", 0); return True
        except (OSError, GuestError): return False
    def check_block(self, block, data):
        counts["reads"] += 1
        matching = [value for value in self.values[block] if matches_value(data, block, value)]
        if matching: self.values[block] = matching[:1]
        else: report_violation("wrong block", self.name, block, data[:40], "expected", self.values[block])
    def start_load(self, client_count=2, delay=0.05, write_share=0.7, fill_share=0.02):
        self.is_loaded = True
        self.threads = [start_thread(self.run_client, index, client_count, delay, write_share, fill_share) for index in range(client_count)]
    def run_client(self, index, client_count, delay, write_share, fill_share):
        connection, recent = None, collections.deque([index * 128], 8)
        while self.is_loaded:
            try:
                connection = connection or Connection(self.address)
                extent = random.randrange(index, self.block_count // 128, client_count)
                block = random.choice(recent) if random.random() < 0.4 else extent * 128 + random.randrange(128)
                self.pending[index], choice = time.time(), random.random()
                if choice < write_share:
                    blocks, value = [block], f"{self.name}:{block}:{time.time():.4f}".encode()
                    command = "DISK.WRITE", block, value
                    if choice < fill_share:
                        blocks, value = range(extent * 128 + random.choice([0, random.randrange(128)]), extent * 128 + 128), random.randrange(2, 2**31)
                        command = "DISK.FILL", blocks[0], len(blocks), value
                    for block in blocks: self.values[block].append(value)
                    recent.append(block)
                    assert connection.call_command(*command) == b"OK"
                    for block in blocks: self.values[block] = [value]
                    counts["writes"] += 1
                else: self.check_block(block, connection.call_command("DISK.READ", block))
                self.max_stall = max(self.max_stall, time.time() - self.pending.pop(index))
            except (OSError, GuestError) as error:
                if isinstance(error, GuestError): print_line("guest error", self.name, block, error)
                connection = None; self.pending.pop(index, 0); time.sleep(0.2)
            time.sleep(delay * 2 * random.random())
    def check_disk(self, timeout=90):
        self.is_loaded = False
        if not wait_until(lambda: not any(thread.is_alive() for thread in self.threads) and self.can_read(), timeout):
            return report_violation("no I/O", self.describe_state())
        first, deadline = int(os.environ.get("FIRST_BLOCK", 0)), time.time() + 120
        while first < self.block_count:
            try:
                connection = Connection(self.address, 30)
                while first < self.block_count:
                    for block in range(first, first + 64): connection.send_command("DISK.READ", block)
                    for block in range(first, first + 64):
                        try: self.check_block(block, connection.read_reply())
                        except GuestError as error: report_violation("unreadable block", self.name, block, error, self.values[block])
                    first += 64
            except OSError as error:
                if time.time() > deadline: return report_violation("read hangs", first, error, self.describe_state())
                time.sleep(0.5)
def mount_volume(node):
    node.volume = node.data_directory + "/disks"; os.makedirs(node.volume, mode=0o700, exist_ok=True)
    if not os.environ.get("EXT4"): return run_command("mount", "-t", "tmpfs", "-o", "size=1g,mode=700", "tmpfs", node.volume)
    image = node.data_directory + ".image"
    if not os.path.exists(image): run_command("mkfs.ext4", "-q", "-m0", image, "1G")
    run_command("mount", "-o", "loop", image, node.volume)
original_power_on = Node.power_on
def power_on_with_volume(node):
    if node.zone and not os.path.ismount(node.data_directory + "/disks"): mount_volume(node)
    original_power_on(node)
Node.power_on = power_on_with_volume
def cut_power(node):
    """With EXT4=1 the disks volume also loses its unsynced data."""
    if os.environ.get("EXT4") and node.is_powered and os.path.ismount(node.volume):
        run_command("ip", "link", "set", node.interface, "down"); node.send_signal(signal.SIGSTOP)
        descriptor = os.open(node.volume, os.O_RDONLY); fcntl.ioctl(descriptor, 0x8004587d, struct.pack("I", 2)); os.close(descriptor)
        node.power_off(); subprocess.run(["umount", node.volume])
        # Other nodes' mount namespaces keep the old superblock, so the next mount uses a copy of the image.
        image = node.data_directory + ".image"; run_command("cp", "--sparse=always", image, image + ".new"); os.rename(image + ".new", image)
    node.power_off()
def fill_volume(node):
    if os.environ.get("EXT4"):
        for size in 2**26, 2**22, 2**18, 2**12:
            with open(node.volume + "/filler", "ab") as filler:
                try:
                    while True: os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, size)
                except OSError: pass
        return
    for _ in range(20):
        usage = os.statvfs(node.volume)
        if not subprocess.run(["mount", "-o", f"remount,size={(usage.f_blocks-usage.f_bfree+1)*4096}", node.volume], capture_output=True).returncode: return
def free_volume(node): os.remove(node.volume + "/filler") if os.environ.get("EXT4") else run_command("mount", "-o", "remount,size=1g", node.volume)
def pause_host(node, duration): node.is_busy = True; node.send_signal(signal.SIGSTOP); time.sleep(duration); node.send_signal(signal.SIGCONT); node.is_busy = False
def revoke_host(node, notice): return node.cluster.call_api("RevokeHost", server=node, timeout=5, name=node.name, notice=f"{notice}s")[0]
def add_host(cluster, zone, *flags):
    host = cluster.create_host(zone); host.extra_arguments = list(flags); host.power_on(); return host
def wait_for_hosts(cluster): assert wait_until(lambda: cluster.call_api("GetStatus")[1].get("hostCounts", {}).get("ready") == len(cluster.hosts), 60)
def run_test(test, zones, link="100Mbit", timeout=1500):
    if "WORK_DIRECTORY" not in os.environ:
        with tempfile.TemporaryDirectory() as directory:
            status = subprocess.run(["timeout", "-s", "KILL", str(timeout), "unshare", "--net", "--pid", "--fork", "--mount-proc", "--kill-child", "bash", "-c", '"$@"; exit $?', "-", sys.executable, *sys.argv], env={**os.environ, "WORK_DIRECTORY": directory}).returncode
        sys.exit(status if status in (0, 1) else 2)
    try:
        directory = os.environ["WORK_DIRECTORY"]; run_command("mount", "-t", "tmpfs", "-o", "size=12g", "tmpfs", directory)
        options = types.SimpleNamespace(zones=zones, link=link, host_memory_mib=256, host_disk_mib=800, log_level=os.environ.get("LOG_LEVEL", "debug"), object_store=bool(os.environ.get("STORE")), group_size=5, reuse_names=False)
        test(Cluster(options, directory, os.environ.get("OUT", directory)))
    except Exception: traceback.print_exc(); os._exit(2)
    print_line("BUG" if violations else "OK", len(violations), dict(counts)); os._exit(1 if violations else 0)
def print_changes(vm):
    previous = None
    while True:
        state = vm.describe_state()
        if state != previous: print_line(state)
        previous = state; time.sleep(0.5)
END_OF_FILE
cat >"$script_directory/cluster.py" <<'END_OF_FILE'
"""An evac cluster in which every node has its own network and PID namespaces. The caller is in private namespaces."""
import http.client, itertools, json, os, random, shlex, shutil, signal, socket, ssl, subprocess, threading, time

CLIENT_ADDRESS, VM_NETWORK, STORE_PORT, WEBHOOK_PORT = "10.100.255.1", "10.200.0.0/16", 8171, 8170
interface_indexes = itertools.count(1)


def run_command(*arguments, input_text=None, **options):
    result = subprocess.run(arguments, input=input_text, text=True, capture_output=True, timeout=60, **options)
    if result.returncode:
        raise RuntimeError(f"{arguments} exited with status {result.returncode}: {result.stderr}")
    return result.stdout


def wait_until(predicate, timeout, interval=0.25):
    deadline = time.time() + timeout
    while not predicate():
        if time.time() > deadline:
            return False
        time.sleep(interval)
    return True


def list_descendants(root_pid):
    """Return (pid, command line) for each descendant of root_pid, parents first."""
    children = {}
    for entry in filter(str.isdigit, os.listdir("/proc")):
        try:
            with open(f"/proc/{entry}/stat") as stat, open(f"/proc/{entry}/cmdline") as command:
                parent_pid = int(stat.read().rsplit(")", 1)[1].split()[1])
                children.setdefault(parent_pid, []).append((int(entry), command.read().split("\0")))
        except (OSError, IndexError):
            pass
    descendants = list(children.get(root_pid, []))
    for pid, _ in descendants:
        descendants += children.get(pid, [])
    return descendants


class Node:
    """An agent (with a zone) or a gateway. Its init process restarts evac 0.5 s after an exit, as the packaged unit does."""

    def __init__(self, cluster, name, zone, address):
        self.cluster, self.name, self.zone, self.address = cluster, name, zone, address
        self.data_directory = os.path.join(cluster.work_directory, "data", name)
        self.log_path = os.path.join(cluster.output_directory, "logs", name + ".log")
        self.process, self.is_powered, self.is_busy, self.extra_arguments = None, False, False, []
        os.makedirs(self.data_directory, mode=0o700)

    def power_on(self):
        cluster, options = self.cluster, self.cluster.options
        peers = [node for node in cluster.gateways + cluster.hosts[:2] if node is not self]
        arguments = ["evac", "agent" if self.zone else "gateway", "--name", self.name, "--listen", self.address + ":7400",
                     "--data-dir", self.data_directory, "--token-file", cluster.token_path, "--pprof",
                     "--join", ",".join(node.address + ":7400" for node in peers)]
        if self.zone:
            arguments += ["--zone", self.zone, "--memory", f"{options.host_memory_mib}MiB", "--disk", f"{options.host_disk_mib}MiB",
                          "--link", options.link, "--log-level", options.log_level, "--no-standby"]
        script = f'read _; while :; do hash -r; {shlex.join(arguments + self.extra_arguments)} </dev/null; echo "HARNESS_EXIT $? $(date +%s.%N)"; sleep 0.5; done'
        with open(self.log_path, "a") as log:
            self.process = subprocess.Popen(["unshare", "--net", "--pid", "--fork", "--mount-proc", "--kill-child", "bash", "-c", script],
                                            stdin=subprocess.PIPE, stdout=log, stderr=log, env={**os.environ, "GOMAXPROCS": "2", "PATH": self.data_directory + ".bin:" + os.environ["PATH"]})
        namespace_path = f"/proc/{self.process.pid}/ns/net"
        if not wait_until(lambda: os.readlink(namespace_path) != os.readlink("/proc/self/ns/net"), 10, 0.005):
            raise RuntimeError(f"the network namespace of {self.name} was not created within 10 s")
        self.prefix, self.interface = ["nsenter", "--net=" + namespace_path], f"v-{next(interface_indexes)}"
        run_command("ip", "-batch", "-", input_text=f"link add {self.interface} type veth peer name eth0 netns {self.process.pid}\n"
                    f"link set {self.interface} master br0 up\n")
        mac_address = "02:01:" + ":".join(f"{int(octet):02x}" for octet in self.address.split("."))
        run_command(*self.prefix, "ip", "-batch", "-",
                    input_text=f"link set lo up\naddr add {self.address}/16 dev eth0\nlink set eth0 address {mac_address} up\n")
        if self.zone:
            run_command(*self.prefix, "tc", "qdisc", "replace", "dev", "eth0", "root", "tbf", "rate", options.link, "burst", "256k", "latency", "20ms")
        else:
            run_command(*self.prefix, "sysctl", "-qw", "net.ipv4.ip_forward=1", "net.ipv4.conf.all.rp_filter=0")
            run_command(*self.prefix, "ip", "route", "add", "blackhole", VM_NETWORK, "metric", "1000")
        self.is_powered, self.drop_rules = True, ""
        cluster.apply_partitions()
        self.process.stdin.write(b"\n")
        self.process.stdin.close()

    def power_off(self):
        """Remove the link first, so that peers get no FIN or RST, and then kill the agent, the keeper and the guests."""
        if self.is_powered:
            self.is_powered = False
            run_command("ip", "link", "set", self.interface, "down")
            pids = [pid for pid, _ in list_descendants(self.process.pid)]
            os.kill(pids[0], signal.SIGKILL)
            self.process.wait()
            subprocess.run(["ip", "link", "del", self.interface], capture_output=True)

    def send_signal(self, number, role=None):
        """Signal the processes whose first argument is role, or all but the init process."""
        for pid, command in list_descendants(self.process.pid)[1:]:
            if role is None or command[1:2] == [role]:
                try:
                    os.kill(pid, number)
                except ProcessLookupError:
                    pass


class Cluster:
    def __init__(self, options, work_directory, output_directory):
        self.options, self.work_directory, self.output_directory = options, work_directory, output_directory
        os.makedirs(os.path.join(output_directory, "logs"), exist_ok=True)
        self.token_path, self.credentials_path, self.secret_path = (
            os.path.join(work_directory, name) for name in ("join-token", "admin-credentials.json", "webhook-secret"))
        with open(self.secret_path, "w") as secret:
            secret.write(os.urandom(16).hex())
        run_command("ip", "-batch", "-", input_text="link set lo up\nlink add br0 address 02:00:00:00:00:01 type bridge\n"
                    f"addr add {CLIENT_ADDRESS}/16 dev br0\nlink set br0 up\n")
        # A bounded retransmission timeout keeps the client's TCP backoff out of the measured outages.
        run_command("sysctl", "-qew", "net.ipv4.fib_multipath_hash_policy=1", "net.ipv4.conf.all.rp_filter=0",
                    "net.ipv4.tcp_rto_max_ms=1000", "net.ipv4.tcp_retries2=255")
        self.hosts, self.host_indexes, self.partitions, self.lock, self.destroyed_hosts = [], itertools.count(1), {}, threading.RLock(), []
        self.gateways = [Node(self, f"gw-{index}", "", f"10.100.254.{index + 1}") for index in range(1)]
        self.set_client_route(self.gateways)
        for zone in options.zones:
            self.create_host(zone)
        store_arguments = []
        if options.object_store:
            self.start_store()
            time.sleep(0.5)
            store_arguments = ["--object-store", f"http://{CLIENT_ADDRESS}:{STORE_PORT}/evac", "--object-store-key", work_directory + "/store.key"]
        run_command("evac", "init", "--data-dir", self.hosts[0].data_directory, "--group-size", str(options.group_size), *store_arguments,
                    env={**os.environ, "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_SESSION_TOKEN": ""})
        for path in (self.token_path, self.credentials_path):
            shutil.copy(os.path.join(self.hosts[0].data_directory, os.path.basename(path)), path)
        with open(self.credentials_path) as source:
            credentials = json.load(source)
        self.tls_context = ssl.create_default_context(cadata=credentials["ca_certificate"])
        self.headers = {"Authorization": "Bearer " + credentials["token"], "Content-Type": "application/json"}
        for node in self.hosts + self.gateways:
            node.power_on()
        if not wait_until(lambda: self.call_api("GetStatus")[1].get("hostCounts", {}).get("ready") == len(options.zones) and (len(options.zones) < 3 or self.list_problems() == []), 90):
            raise RuntimeError(f"the cluster is not ready after 90 s: {self.call_api('GetStatus')}")

    def start_store(self):
        self.store_process = subprocess.Popen(["evac", "drill", "object-store", "--listen", f"{CLIENT_ADDRESS}:{STORE_PORT}", "--data-dir",
                                               self.work_directory + "/store"], stderr=subprocess.DEVNULL, env={**os.environ, "GOMAXPROCS": "2"})

    def set_client_route(self, gateways):
        run_command("ip", "route", "replace", VM_NETWORK, *[word for node in gateways for word in ("nexthop", "via", node.address)])

    def create_host(self, zone, reuses_address=False):
        index = next(self.host_indexes)
        name, address = f"{zone}-{index}", f"10.100.{index // 250}.{index % 250 + 1}"
        with self.lock:
            predecessor = next((host for host in reversed(self.destroyed_hosts) if host.zone == zone), None)
            if predecessor and (reuses_address or self.options.reuse_names):
                self.destroyed_hosts.remove(predecessor)
                name, address = predecessor.name if self.options.reuse_names else name, predecessor.address
        host = Node(self, name, zone, address)
        self.hosts.append(host)
        return host

    def destroy_host(self, host):
        host.power_off()
        self.hosts.remove(host)
        shutil.rmtree(host.data_directory)
        with self.lock:
            # A partition of the destroyed host must not apply to a later host with its address.
            for cuts in list(self.partitions.values()):
                cuts[:] = [cut for cut in cuts if host not in cut[:2]]
            self.apply_partitions()
        self.destroyed_hosts.append(host)

    def get_host(self, name):
        return next((host for host in self.hosts if host.name == name), None)

    def apply_partitions(self):
        """Each value of partitions is a list of (source, target, nftables expression); None stands for every other node,
        and the name of a zone for its hosts."""
        def expand_zone(node):
            return [host for host in self.hosts if host.zone == node] if isinstance(node, str) else [node]

        with self.lock:
            all_cuts = [(source, target, match) for cuts in list(self.partitions.values()) for sources, targets, match in cuts
                        for source in expand_zone(sources) for target in expand_zone(targets)]
            for node in [node for node in self.hosts + self.gateways if node.is_powered]:
                rules = "".join(f"iifname eth0 ip saddr {source.address if source else '10.100.0.0-10.100.254.255'} {match} drop\n"
                                for source, target, match in all_cuts if target in (node, None) and source is not node)
                if rules != node.drop_rules:
                    subprocess.run([*node.prefix, "nft", "-f", "-"], text=True, check=node.is_powered, input="add table ip faults\ndelete table ip faults\n"
                                   f"table ip faults {{\nchain input {{\ntype filter hook input priority 0;\n{rules}}}\n}}\n")
                    node.drop_rules = rules

    def list_servers(self):
        return [host for host in self.hosts if host.is_powered and not host.is_busy] or self.hosts

    def call_api(self, method, server=None, timeout=35, **request):
        """Return (code, response). code is "ok", an API error code, "not_sent" or "no_response"."""
        server, connection = server or random.choice(self.list_servers()), http.client.HTTPConnection("api.evac.internal")
        try:
            connection.sock = self.tls_context.wrap_socket(socket.create_connection((server.address, 7403), 2), server_hostname="api.evac.internal")
            connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.sock.settimeout(timeout)
        except OSError as error:
            return "not_sent", {"message": repr(error)}
        try:
            connection.request("POST", "/evac.v1.EvacService/" + method, json.dumps(request).encode(), self.headers)
            reply = connection.getresponse()
            response = json.loads(reply.read())
            return "ok" if reply.status == 200 else response["code"], response
        except (OSError, http.client.HTTPException, ValueError) as error:
            return "no_response", {"message": repr(error)}
        finally:
            connection.close()

    def require_success(self, method, **request):
        for _ in range(10):
            code, response = self.call_api(method, **request)
            if code == "ok":
                return response
            time.sleep(0.5)
        raise RuntimeError(f"{method} {request} failed 10 times: {code} {response}")

    def list_problems(self):
        code, response = self.call_api("GetStatus", timeout=8)
        return response.get("problems", []) if code == "ok" else None

    def run_evac(self, *arguments, timeout=30):
        environment = {**os.environ, "GOMAXPROCS": "2", "EVAC_CREDENTIALS": self.credentials_path,
                       "EVAC_SERVER": ",".join(host.address for host in self.list_servers())}
        return subprocess.run(["evac", *arguments, "--timeout", f"{timeout}s"], env=environment, text=True, capture_output=True, stdin=subprocess.DEVNULL)
END_OF_FILE
python3 "$script_directory/scenario.py"
