# For the scripts on shared nodes: a client that checks every answer while the operator works, and the operator's chores.
. "$(dirname "${BASH_SOURCE[0]}")/repro.sh"
HEAP=512m
COUNTERS=12

# shared_cluster [options of init]: 3 groups of 3 on shared nodes, unless the options say otherwise, with counters in every group
shared_cluster() {
  must init --dir "$STILLFRAME_CLUSTER" --port "$PORT" "${@:---layout=shared}"
  start_listed
  ready 60 || broken "no cluster"
  kv 6 '.shardedByKey()'
}

# listed_nodes: "ID HOST:PORT" for each of the file's [[nodes]]
listed_nodes() {
  awk -F ' = ' '/^\[/ { in_node = $0 == "[[nodes]]" } { gsub(/"/, "") }
    in_node && $1 == "id" { id = $2 } in_node && $1 == "host" { host = $2 } in_node && $1 == "http_port" { print id, host ":" $2 }' \
    "$STILLFRAME_CLUSTER/cluster.toml"
}
node_names() { listed_nodes | cut -d ' ' -f 1 | xargs; }
runs() { kill -0 "${NODE[$1]:-none}" 2>/dev/null; }

# start_listed: starts each node of the file that does not run
start_listed() { local name; for name in $(node_names); do runs "$name" || start "$name"; done; }

# begin COMMAND...: runs a command in the background, as COMMAND_PID. `tend` then starts the nodes that it has added so far.
begin() {
  TENDED=" $(node_names) "
  "$ROOT/stillframe" "$@" --wait-s 90 >"$WORK/out" 2>&1 &
  COMMAND_PID=$!
  PIDS+=($!)
}
tend() {
  local name
  for name in $(node_names); do [[ $TENDED = *" $name "* ]] || { start "$name"; TENDED+="$name "; }; done
}

# operate COMMAND...: a command that changes the cluster must succeed, and leave every node ready
operate() {
  local began=$SECONDS
  begin "$@"
  while kill -0 $COMMAND_PID 2>/dev/null; do tend; sleep 0.2; done
  wait $COMMAND_PID || fail "$*: $(tail -n 3 "$WORK/out")"
  echo "$*: $((SECONDS - began)) s"
  whole "$*"
}

# succeeds COMMAND...
succeeds() { sf "$@" >"$WORK/out" 2>&1 || fail "$*: $(tail -n 3 "$WORK/out")"; }

# whole WHAT: every node and replica gets ready, and the client has seen nothing wrong
whole() {
  ready 40 || { sf status; tail -n 8 "$WORK"/*.log; fail "not every node is ready after $1"; }
  [ ! -s "$WORK/wrong" ] || fail "after $1: $(cat "$WORK/wrong")"
}

# anywhere KIND METHOD ID [curl's options]: a call of kv at a random node
anywhere() {
  local scheme=http secure=()
  [ ! -f "$STILLFRAME_CLUSTER/ca.pem" ] ||
    scheme=https secure=(--cacert "$STILLFRAME_CLUSTER/ca.pem" -H "Authorization: Bearer $(<"$STILLFRAME_CLUSTER/client.key")")
  curl -s -m 3 "${secure[@]}" "${@:4}" -d "$3" "$scheme://$(listed_nodes | shuf -n 1 | cut -d ' ' -f 2)/v1/$1/kv/$2" |
    sed -n 's/^{"result":\([0-9]*\).*/\1/p'
}

# count_on: raises each counter in turn, and repeats each update under its key until it is answered. A lost or repeated update shows in a sum.
count_on() {
  rm -f "$WORK/enough"
  (
    trap - EXIT
    round=$(cat "$WORK/rounds" 2>/dev/null || echo 0)
    until [ -e "$WORK/enough" ] && [ -n "${got:-}" ]; do
      round=$((round + 1))
      for id in $(seq $COUNTERS); do
        until got=$(anywhere update add "$id" -H "Idempotency-Key: $round-$id"); [ -n "$got" ]; do sleep 0.1; done
        [ "$got" = $round ] || { echo "update $round of counter $id gave $got" >"$WORK/wrong"; exit; }
        sleep 0.03
      done
      echo $round >"$WORK/rounds"
    done
  ) &
  COUNTING=$!
  PIDS+=($!)
}

# count_off: ends that after a whole round, and reads every counter back
count_off() {
  touch "$WORK/enough"
  timeout 60 tail -s 0.1 --pid $COUNTING -f /dev/null || { sf status; fail "updates are not answered"; }
  [ ! -s "$WORK/wrong" ] || fail "$(cat "$WORK/wrong")"
  local id got
  for id in $(seq $COUNTERS); do
    for _ in $(seq 20); do got=$(anywhere read get "$id" -H 'Stillframe-Consistency: fresh'); [ -z "$got" ] || break; sleep 0.2; done
    [ "$got" = "$(<"$WORK/rounds")" ] || fail "counter $id is '$got' after $(<"$WORK/rounds") updates"
  done
}

# exits NAME STATUS
exits() {
  timeout 20 tail -s 0.1 --pid "${NODE[$1]}" -f /dev/null || fail "$1 still runs"
  wait "${NODE[$1]}"
  [ $? = "$2" ] || fail "$1 did not exit with status $2: $(tail -n 1 "$WORK/$1.log")"
}

# prove FILE: saves a read with its proof, and `verified FILE...` checks those against the present cluster.toml
prove() { sf call read kv get 1 --proof >"$WORK/$1" 2>"$WORK/out" || fail "no proof: $(cat "$WORK/out")"; }
verified() { local file; for file in "$@"; do succeeds verify "$WORK/$file" --app "$WORK/kv.jar"; done; }

# led_twice: each term of a group that the logs show two leaders of
led_twice() { sed -n 's/.*"\(g[0-9]*\)-r[^ ]* leads term \([0-9]*\).*/\1 in term \2/p' "$WORK"/*.log | sort | uniq -d; }
