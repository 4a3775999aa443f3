# Sourced after repro.sh.
# deploy_all_but_g0 JAR [QUERY]: in 3 groups of one replica, a deployment that g0 agrees to, and that is cut short before g0 switches
deploy_all_but_g0() {
  local before
  version_at() { admin_at "$1" admin/status | jq -c '.. | .applications? // empty'; }
  before=$(version_at 0)
  end_job "${NODE[g1-r0]}" STOP
  admin --data-binary "@$1" "http://127.0.0.1:$((PORT + 2))/v1/admin/deploy?${2:-}" >/dev/null &
  sleep 3
  crash g0-r0
  end_job "${NODE[g1-r0]}" CONT
  for _ in $(seq 40); do [ "$(version_at 1)" = "$before" ] || [ "$(version_at 2)" = "$before" ] || break; sleep 0.25; done
  crash g2-r0
  start g0-r0; start g2-r0
  ready || broken "no restart"
  [ "$(version_at 0)" = "$before" ] && [ "$(version_at 1)" != "$before" ] || broken "the deployment was not cut short"
}
