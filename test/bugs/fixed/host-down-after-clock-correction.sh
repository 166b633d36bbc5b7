#!/usr/bin/env bash
# The agent of a-4 starts while its wall clock is 10 minutes ahead, and the clock is then corrected. The host is off for a minute,
# and starts again with the correct time. Expected: the other hosts list it as ready. CONTROL=1 never sets the clock ahead.
# It needs x86-64. The offset applies to that one agent process.
source "$(dirname "$0")/../harness/harness.sh" || exit 2

shift_wall_clock() { # PID SECONDS; redirects clock_gettime in the private vDSO copy of that one process
	python3 - "$@" <<'PYTHON' || abort_setup "shift the wall clock of process $1"
import os, signal, struct, sys, time
pid, offset_seconds = int(sys.argv[1]), int(sys.argv[2])
start, end = next([int(bound, 16) for bound in line.split()[0].split("-")] for line in open(f"/proc/{pid}/maps") if "[vdso]" in line)
memory = os.open(f"/proc/{pid}/mem", os.O_RDWR)
image = os.pread(memory, end - start, start)
section_offset, section_count = struct.unpack_from("<Q", image, 40)[0], struct.unpack_from("<H", image, 60)[0]
sections = [struct.unpack_from("<IIQQQQIIQQ", image, section_offset + 64 * index) for index in range(section_count)]
table = next(section for section in sections if section[1] == 11)  # SHT_DYNSYM
symbols = struct.iter_unpack("<IBBHQQ", image[table[4]:table[4] + table[5]])
entry = next(symbol[4] for symbol in symbols if image.startswith(b"__vdso_clock_gettime\0", sections[table[6]][4] + symbol[0]))
# mov eax, SYS_clock_gettime; syscall; test edi, edi; jne return; add qword [rsi], offset_seconds; return: ret
stub, stub_offset = bytes.fromhex("b8e4000000 0f05 85ff 7507 488106") + struct.pack("<i", offset_seconds) + b"\xc3", len(image) - 32
os.kill(pid, signal.SIGSTOP)
time.sleep(0.05)
os.pwrite(memory, stub, start + stub_offset)
os.pwrite(memory, b"\xe9" + struct.pack("<i", stub_offset - entry - 5), start + entry)
os.kill(pid, signal.SIGCONT)
PYTHON
}
start_host_with_clock_offset() { # INDEX ZONE SECONDS; the agent waits for its seed until its clock is set
	nft "add table ip seed; add chain ip seed input { type filter hook input priority 0; }; add rule ip seed input ip saddr 10.99.0.$1 drop" || abort_setup nft
	start_zone_host "$1" "$2"
	wait_until 20 grep -q 'cannot join the cluster yet' "host-$1.log" || abort_setup "the agent of host $1 has not started"
	shift_wall_clock "$(get_agent_pid "$1")" "$3"
	nft delete table ip seed
}
start_zone_cluster a b c
start_host_with_clock_offset 4 a "$(is_control && echo 0 || echo 600)"
export EVAC_SERVER=10.99.0.1
wait_until 60 has_ready_agents 4 || abort_setup "expected 4 ready agents"
shift_wall_clock "$(get_agent_pid 4)" 0
sleep 5
power_off_host 4
sleep 65
start_zone_host 4 a
wait_until 90 has_ready_agents 4 && report_success "a-4 has rejoined"
[ "$(grep -c 'agent started' host-4.log)" = 2 ] || abort_setup "the agent of a-4 has not started again"
evac host list --role agent
evac host revoke a-4 --notice 120s --wait none
report_bug "a-4 has run for 90 s with a correct clock, but the other hosts list it as down"
