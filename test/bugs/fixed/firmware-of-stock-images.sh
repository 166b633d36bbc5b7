#!/usr/bin/env bash
# Debian 12 and 13 with the settings of their cloud images boot with a BIOS and with UEFI. One more UEFI guest has a partition table and no system.
# Expected: each Debian guest has booted with its firmware, and keeps an SSH connection through two moves. The last guest is reported as not booted.
# Needs root and a Debian mirror.
set -u
if [ -z "${output_directory:-}" ]; then
	repository=$(realpath "$(dirname "$0")/../../..")
	"$repository/scripts/install-qemu" && "$repository/scripts/build-debian-cloud-image" bookworm "$repository/.tools/debian-12" &&
		"$repository/scripts/build-debian-cloud-image" trixie "$repository/.tools/debian-13" || exit 2
	output_directory=$(mktemp -d) || exit 2
	trap 'rm -rf "$output_directory"' EXIT
	# The nodes end with the PID namespace.
	image_directory=$repository/.tools output_directory=$output_directory unshare --net --pid --fork --mount-proc --kill-child bash "$(realpath "$0")"
	exit
fi
cd "$output_directory" && ip link set lo up && ip address add 10.99.0.250/24 dev lo || exit 2
export EVAC_SERVER=10.99.0.1 EVAC_CREDENTIALS=$PWD/host-1/admin-credentials.json

wait_until() { # COMMAND...
	local deadline=$((SECONDS + 900))
	until "$@" >/dev/null 2>&1; do
		((SECONDS < deadline)) || { echo "timeout: $*"; exit 1; }
		sleep 1
	done
}
has_ready_nodes() { [ "$(evac host list --timeout 3s --state ready | tail -n +2 | wc -l)" -eq 4 ]; }
has_console_text() { { sleep 1; printf '\035'; } | timeout 10 evac vm console "$1" | grep -aq "$2"; } # NAME PATTERN
has_problem() { evac status | grep -q "$1"; } # PATTERN

evac init --data-dir host-1 >/dev/null || exit 2
common_flags=(--join 10.99.0.1:7400 --token-file host-1/join-token --metrics-listen off)
for index in 1 2 3; do
	evac agent --name "host-$index" --zone "zone-$index" --data-dir "host-$index" --listen "10.99.0.$index:7400" "${common_flags[@]}" \
		--lifecycle on-demand --no-standby --allow-overcommit --memory 8GiB --disk 100GiB --link 10Gbit >"host-$index.log" 2>&1 &
done
evac gateway --name gateway --data-dir gateway --listen 10.99.0.100:7400 "${common_flags[@]}" >gateway.log 2>&1 &
wait_until has_ready_nodes

truncate --size 16M empty.raw && printf '\x55\xaa' | dd of=empty.raw bs=1 seek=510 conv=notrunc status=none &&
	evac vm create empty --driver qemu --memory 256MiB --disk 16MiB --option firmware=uefi --image empty.raw >/dev/null || exit 2
names=(debian-{12,13}-{bios,uefi})
for name in "${names[@]}"; do
	evac apply -f - >/dev/null <<END || exit 2
vms:
  - name: $name
    driver: qemu
    memory: 512MiB
    disk: 704MiB
    state: stopped
    options: {firmware: ${name##*-}}
    user_data: |
      #!/bin/sh
      echo "firmware: \$([ -d /sys/firmware/efi ] && echo uefi || echo bios);" >/dev/ttyS0
END
	evac vm disk import "$name" "$image_directory/${name%-*}/debian.raw" && evac vm start "$name" || exit 2
done
for name in "${names[@]}"; do
	wait_until has_console_text "$name" "firmware: ${name##*-};"
	exec 3<>"/dev/tcp/$(evac vm show "$name" -o json | jq -r .vm.address)/22" && read -rt 100 -u 3 greeting && [[ $greeting == SSH-* ]] || exit 1
	evac vm migrate "$name" && evac vm migrate "$name" || exit 1
	# The server answers a client's version with its key exchange.
	printf 'SSH-2.0-test\r\n' >&3 && timeout 100 head -c 200 <&3 | grep -aq sha || { echo "$name lost its connection"; exit 1; }
done
wait_until has_problem 'empty.*ARP request'
! has_problem 'debian.*ARP request'
