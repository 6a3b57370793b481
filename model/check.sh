#!/usr/bin/env bash
# Verifies each property of protocol.pml and failover.pml exhaustively, and that it fails without each of its rules.
# Needs spin and a C compiler.
set -euo pipefail

model_directory=$(cd "$(dirname "$0")" && pwd)
build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT

# check_property PROPERTY [RULE ASSERTION]: with RULE switched off, expects a violation of the
# assertion whose text contains ASSERTION. Without RULE, expects a complete search and no violation.
check_property() {
  local property=$1 rule=${2:-} assertion=${3:-} model=$model_directory/protocol.pml output
  [[ $property != DEPOSED ]] || model=$model_directory/failover.pml
  cd "$(mktemp -d "$build_directory/XXXXXX")"
  spin "-D$property" ${rule:+"-DWITHOUT_$rule"} -a "$model"
  cc -O1 -w -DSAFETY -DBFS -DNOREDUCE -DMEMLIM=4096 -o pan pan.c
  output=$(./pan -n -w24 -m100000)
  if [[ -z $rule && $output == *"errors: 0"* && ! $output =~ (not\ completed|too\ small|MEMLIM|out\ of\ memory) ]]; then
    echo "ok    $property holds in $(awk '/states, stored/ { print $1 }' <<<"$output") states"
  elif [[ -n $rule && $output =~ assertion\ violated\ [^$'\n']*"$assertion" ]]; then
    echo "ok    $property fails without $rule"
  else
    printf 'FAIL  %s %s\n%s\n' "$property" "${rule:+without $rule}" "$output"
    return 1
  fi
}

process_ids=()
while read -r property rule assertion; do
  check_property "$property" "$rule" "$assertion" </dev/null &
  process_ids+=($!)
done <<'CASES'
P2
P2        LEASE           silence_age<12
P2        EXPIRY          silence_age<24
P2        ECHO_DATING     silence_age<
P2        RESTART_LEASE   silence_age<24
P2        ABSENCES        silence_age<24
P2        FULL_TTL        silence_age<24
P4
P4        VALID_UNTIL     departure_age<6
P4        FREEZE          departure_age<6
P4        BACKDATING      departure_age<6
P4        ECHO_DATING     departure_age<6
P4        RENEWAL_ORDER   departure_age<6
P4        UNRESUMED       departure_age<6
P6
P6        GRACE           return_age==255
P6        PARTIAL_COVER   was_renewed
NO_GHOST
NO_GHOST  NAMED_ADMISSION departure_age<=2
NO_GHOST  FRESHNESS       departure_age<=2
NO_GHOST  ECHO_DATING     departure_age<=2
NO_GHOST  RENEWAL_ORDER   departure_age<=2
DEPOSED
DEPOSED   QUORUM          departure_age<6
DEPOSED   TERM_CHECK      departure_age<6
DEPOSED   BATCH_DATING     departure_age<6
DEPOSED   VOTE_GUARD      departure_age<6
CASES

status=0
for process_id in "${process_ids[@]}"; do
  wait "$process_id" || status=1
done
exit "$status"
