#!/usr/bin/env bash
# One VM writes to three replicas. Replica A gets no TCP segment from the writer for 0.3 s and recovers, without leaving the log. 0.3 s after it has
# caught up, replica B gets none for 8 s. Expected (docs/guarantees.md): B delays the writes by at most 700 ms. CONTROL=1 omits A's delay.
source "$(dirname "$0")/../harness/harness.sh" || exit 2
start_zone_cluster a b c
create_vm db
export ADDRESS=$(get_vm_address db) OWNER=$(get_vm_host db | sed 's/.*-//')
run_python <<'END'
from harness import *
owner = int(os.environ["OWNER"])
peers, samples = [index for index in (1, 2, 3) if index != owner], []
def write_blocks():
    guest = Guest(os.environ["ADDRESS"], 60)
    for version in range(1 << 30):
        start_time = time.time()
        guest.write_block(version % 64, version)
        samples.append((time.time(), time.time() - start_time))
        time.sleep(0.01)
def run_nft(index, rules): subprocess.run(["nsenter", f"--net=/run/netns/host-{index}", "nft", rules], check=True)
def drop_segments(index, seconds):
    run_nft(index, f"add table ip f; add chain ip f i {{ type filter hook input priority 0; }}; add rule ip f i ip saddr 10.99.0.{owner} meta l4proto tcp drop")
    time.sleep(seconds)
    run_nft(index, "flush ruleset")
def get_longest_wait(start_time): return max([seconds for end_time, seconds in samples if end_time > start_time], default=99)
threading.Thread(target=write_blocks, daemon=True).start()
time.sleep(4)
first_time = time.time()
if not IS_CONTROL:
    drop_segments(peers[0], 0.3)
    require_within(5, "a write", lambda: time.time() - samples[-1][0] < 0.05, 0.01)
time.sleep(0.3)
first_wait, second_time = get_longest_wait(first_time), time.time()
drop_segments(peers[1], 8)
time.sleep(1)
second_wait = get_longest_wait(second_time)
print(subprocess.run(f"grep -h 'was slow\\|changing the members' host-{owner}.log | cut -c 1-300", shell=True, capture_output=True, text=True).stdout)
(report_bug if second_wait > 2 else report_success)(f"longest write: {first_wait:.2f} s beside A, then {second_wait:.2f} s beside B")
END
