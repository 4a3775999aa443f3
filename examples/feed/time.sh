#!/bin/sh
# Fills a cluster on which `feed` is deployed, and times timelines with wrk. Needs curl and wrk.
#
#   ./stillframe deploy feed --cluster DIR
#   examples/feed/time.sh http://127.0.0.1:7000
#
# Each of USERS users follows 30 others and has 3 posts, so a timeline makes 71 calls, 31 of them with a scan.
# FILL=no times a cluster that is filled already. Arguments after the URL go to wrk. For a cluster with TLS, set KEY to
# the client key and CURL_CA_BUNDLE to DIR/ca.pem.
set -eu
url=${1:?give the URL of a node}
shift
export USERS="${USERS:-10000}"
authorization="Authorization: Bearer ${KEY:-none}"
[ -n "${KEY:-}" ] || authorization="Accept: application/json"

if [ "${FILL:-yes}" = yes ]; then
  awk -v url="$url" -v users="$USERS" -v authorization="$authorization" '
    function call(method, argument) {
      gsub(/"/, "\\\"", argument)
      printf "%surl = \"%s/v1/update/%s\"\ndata = \"%s\"\n", calls++ ? "next\n" : "", url, method, argument
      printf "header = \"%s\"\nheader = \"Idempotency-Key: feed-%d\"\n", authorization, calls
      print "output = /dev/null\nfail\nretry = 5\nretry-all-errors"
    }
    BEGIN {
      for (user = 0; user < users; user++) {
        call("people/name", "{\"user\":" user ",\"name\":\"Reader number " user "\"}")
        authors = ""
        for (i = 0; i < 30; i++) authors = authors (i ? "," : "") (user + 1 + i * int(users / 31)) % users
        call("people/follow", "{\"user\":" user ",\"authors\":[" authors "]}")
      }
      for (post = 0; post < 3 * users; post++)
        call("posts/publish", "{\"author\":" post * 7919 % users ",\"text\":\"Post " post ", which says about as much as most do.\"}")
    }' | curl --no-progress-meter --parallel --parallel-immediate --parallel-max 100 --config -
fi

script=$(mktemp)
trap 'rm -f "$script"' EXIT
cat >"$script" <<'LUA'
local users = tonumber(os.getenv("USERS"))
function request()
  return wrk.format("POST", "/v1/read/timelines/home", nil, tostring(math.random(0, users - 1)))
end
LUA
[ $# -gt 0 ] || set -- --threads 2 --connections 64 --duration 30s
wrk --latency --script "$script" --header "$authorization" "$@" "$url"
