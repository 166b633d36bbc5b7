#!/usr/bin/env bash
# A guest writes its disk continuously. The object store is down for 30 s, and then returns.
# Expected: once checkpoints are uploaded again, evac status stops reporting checkpoints_failing. CONTROL=1 omits the outage.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

default_agent_flags=(--memory 1GiB --disk 20GiB --allow-overcommit)
list_checkpoint_problems() { evac status --timeout 10s -o json | jq -r '.problems[]? | select(.kind == "checkpoints_failing") | "\(.subject): \(.cause)"'; }
has_no_checkpoint_problem() { local problems; problems=$(set -o pipefail; list_checkpoint_problems) && [ -z "$problems" ]; }
get_latest_manifest() { find store -name '*.manifest' -printf '%T@ %P\n' | sort -n | tail -1 | cut -d' ' -f2; }

start_store
create_cluster "${store_flags[@]}"
for index in 1 2 3; do start_agent $index --link 100Mbit; done
wait_for_agents 3
for index in {1..11}; do evac vm create "idle-$index" --memory 16MiB --disk 4MiB --stopped >/dev/null || abort_setup "evac vm create idle-$index"; done
evac vm create busy --memory 32MiB --disk 64MiB >/dev/null || abort_setup "evac vm create busy"
python3 - "$(evac vm show busy -o json | jq -r '.vm.address // .address')" <<'PYTHON' &
import random, socket, sys, time
connection = socket.create_connection((sys.argv[1], 6379), 60)
reader = connection.makefile("rb")
for seed in range(1, 100000):
    words = [str(word) for word in ("DISK.FILL", random.randrange(250) * 64, 64, seed)]
    connection.sendall((f"*{len(words)}\r\n" + "".join(f"${len(word)}\r\n{word}\r\n" for word in words)).encode())
    assert reader.readline() == b"+OK\r\n"
    time.sleep(0.1)
PYTHON
writer_pid=$!
sleep 20
has_no_checkpoint_problem || abort_setup "checkpoints fail before the outage"
is_control || kill -KILL $store_pid
sleep 30
is_control || start_store
wait_until 100 has_no_checkpoint_problem && report_success "no checkpoints_failing is reported after $SECONDS s"

earlier_manifest=$(get_latest_manifest)
sleep 10
kill -0 $writer_pid || abort_setup "the writer has ended"
problems=$(list_checkpoint_problems)
[ -n "$problems" ] || report_bug "checkpoints_failing was reported for over 100 s after the store had returned"
echo "$problems"
[ "$(get_latest_manifest)" != "$earlier_manifest" ] || report_bug "no checkpoint is uploaded 110 s after the store has returned"
evac status --check >/dev/null 2>&1
check_status=$?
report_bug "110 s after the store has returned, checkpoints are uploaded, but $(wc -l <<<"$problems") hosts report checkpoints_failing, and evac status --check exits with $check_status"
