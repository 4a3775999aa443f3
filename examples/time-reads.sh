#!/bin/sh
# Times `probe` and `documents` with wrk, on a cluster that is new and has no TLS. Needs curl and wrk.
#
#   ./stillframe deploy probe --cluster DIR && ./stillframe deploy documents --cluster DIR
#   examples/time-reads.sh http://127.0.0.1:7000
#
# A probe reads one row. A listing is of 100 documents in a folder 12 levels deep, which takes 15 calls. It is timed
# again while a document in another folder is edited about 20 times a second.
set -eu
url=${1:?give the URL of a node}
seconds=${SECONDS_EACH:-5}
script=$(mktemp)
editor=
trap 'rm -f "$script"; [ -z "$editor" ] || kill "$editor"' EXIT

update() { curl --no-progress-meter --fail --output /dev/null --data "$2" "$url/v1/update/$1"; }
save() { update documents/save "{\"user\":\"ann\",\"folder\":\"$1\",\"name\":\"$2\",\"revision\":$3,\"text\":\"Some words.\"}"; }

# title, method, argument, connections
time_reads() {
  printf 'wrk.method = "POST"\nwrk.body = [[%s]]\n' "$3" >"$script"
  wrk --latency --script "$script" --threads 2 --connections "$4" --duration "${seconds}s" "$url/v1/read/$2" |
    awk -v title="$1, $4 connections" '
      $1 == "99%" { p99 = $2 } /^Requests/ { rate = $2 } /Non-2xx/ { failed = $NF }
      END { printf "%s: %d a second, p99 %s, %d failed\n", title, rate, p99, failed }'
}

update cell-0/put '{"key":"a","value":"b"}'
folder=
for level in $(seq 12); do
  folder=$folder/level$level
  update folders/create "{\"user\":\"ann\",\"folder\":\"$folder\"}"
done
for document in $(seq 100); do save "$folder" "document$document" 0; done
visit="{\"user\":\"ann\",\"folder\":\"$folder\"}"

for title in warm-up warm-up; do time_reads "$title" cell-0/walk '{"keys":["a"]}' 6; done
for connections in 6 8 64; do time_reads probe cell-0/walk '{"keys":["a"]}' "$connections"; done
for title in warm-up warm-up listing; do time_reads "$title" documents/list "$visit" 64; done
(revision=0; while save /level1 draft "$revision"; do revision=$((revision + 1)); sleep 0.03; done) &
editor=$!
time_reads "listing beside edits" documents/list "$visit" 64
