# Saves, puts back and checks the folders of whole nodes. It includes repro.sh.
. "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/repro.sh"
HEAP="384m -XX:TieredStopAtLevel=1"
C=$STILLFRAME_CLUSTER
address() { awk -F ' = ' -v n="$1" '{ gsub(/"/, "") } $1 == "id" { id = $2 } $1 == "host" { host = $2 } $1 == "http_port" && id == n { print host ":" $2 }' "$C/cluster.toml"; }
names() { sed -n 's/^id = "\(.*\)"/\1/p' "$C/cluster.toml" | while read -r n; do [ -d "$C/$n" ] && echo "$n"; done | xargs; }
# up SECONDS NODE...
up() { local n until=$((SECONDS + $1)); for n in "${@:2}"; do until curl -sf -m 1 -o /dev/null "http://$(address "$n")/v1/ready"; do [ $SECONDS -lt $until ] || return 1; sleep 0.3; done; done; }
starts() { local n; for n in "$@"; do start "$n"; done; }
stops() { local n; for n in "$@"; do end_job "${NODE[$n]}"; done; for n in "$@"; do wait "${NODE[$n]}"; done; }
crashes() { local n; for n in "$@"; do end_job "${NODE[$n]}" KILL; done; for n in "$@"; do wait "${NODE[$n]}"; done 2>/dev/null; }
add() { for _ in $(seq 30); do [ "$(at "${VIA:-1}" update kv add "$1" -H "Idempotency-Key: $1-$2" | brief)" = "$2" ] && return; sleep 0.3; done; broken "update $2 of $1"; }
round() { local id; for id in $(seq 12); do add "$id" "$1"; done; }
count() { local id; for id in $(seq 12); do fresh kv get "$id" | brief; done | grep -cx "$1"; }
save() { local n; mkdir -p "$WORK/$1"; for n in "${@:2}"; do cp -a "$C/$n" "$WORK/$1/"; done; }
back() { local n; for n in "${@:2}"; do rm -r "${C:?}/$n"; cp -a "$WORK/$1/$n" "$C/"; done; }
