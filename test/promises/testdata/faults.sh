#!/bin/bash
# Applies a snapshot, a revocation, a freeze, creates past capacity and a crash to a cluster from "evac dev up",
# and judges the history. Run it through "evac dev exec", with promises on PATH.
# Usage: faults.sh STATE_DIRECTORY OUTPUT_DIRECTORY
set -euo pipefail
state_directory=$1
cd "$2"

mark_fault() { promises mark --history marks.jsonl "$@"; }
get_owner() { evac vm show load-0 -o json | jq -r .vm.host; }
get_agent_pid() { pgrep -f "evac agent .*--data-dir $state_directory/evac-data/$1 "; }

promises record --history load.jsonl --vms 4 --memory-mib 16 --connections 6 >record.log &
recorder_pid=$!
trap 'kill $recorder_pid 2>/dev/null || true' EXIT
until grep -q ready record.log; do kill -0 $recorder_pid && sleep 0.2 || exit 1; done
sleep 2

promises snapshot --history calls.jsonl load-0

host=$(get_owner)
mark_fault revoke "$host"
evac host revoke "$host" --notice 120s --wait released
evac host revoke "$host" --cancel

host=$(get_owner)
agent_pid=$(get_agent_pid "$host")
mark_fault short_freeze "$host"
kill -STOP "$agent_pid" && sleep 2 && kill -CONT "$agent_pid"
sleep 5

mark_fault fill
promises contract --history calls.jsonl
promises fill --history calls.jsonl
timeout 120 bash -c 'until evac status --check >/dev/null; do sleep 1; done'

host=$(get_owner)
agent_pid=$(get_agent_pid "$host")
mark_fault crash "$host"
kill -KILL "$agent_pid"
sleep 30

mark_fault none
kill $recorder_pid && wait $recorder_pid
promises export --history calls.jsonl load-0
# A pause is a speed measurement, which a shared test machine cannot judge.
promises check --ignore pause ./*.jsonl
